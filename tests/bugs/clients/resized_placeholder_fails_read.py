#!/usr/bin/env python3
"""A gateway restarts under an idle guest while the controllers are paused. They resume, and the volume is resized.

The guest reconnects for its next read, which must succeed. --control: the controllers are not paused.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_read():
    with LocalCluster(gateway_count=1) as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(0)
        names = [] if IS_CONTROL else [f"controller-{index}" for index in range(3)]
        for name in names:
            cluster.send_signal(name, signal.SIGSTOP)
        cluster.start_gateway(0)
        time.sleep(8)
        for name in names:
            cluster.send_signal(name, signal.SIGCONT)
        time.sleep(8)
        cluster.run_qblock("volume", "resize", "quickstart", "--size", "2G")
        time.sleep(2)
        error = guest.run_command("read -P 1 0 4k")
        return error is not None, f"the read in a healthy cluster: {error or 'success'}"


run_test(test_read)
