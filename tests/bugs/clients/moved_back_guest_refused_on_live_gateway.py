#!/usr/bin/env python3
"""After a failover from a paused gateway, the guest migrates back and writes, while the stale guest is still connected.

The running guest must survive a restart of that gateway. --control: the stale guest was stopped first.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_restart():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        stale_guest = cluster.start_qemu(0, "quickstart")
        stale_guest.check_command("write -P 1 0 64k")
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        cluster.attach_guest(1)
        source = cluster.start_qemu(1, "quickstart")
        source.check_command("write -P 2 0 64k")
        cluster.gateways[0].send_signal(signal.SIGCONT)
        if IS_CONTROL:
            stale_guest.kill_process()
        time.sleep(2)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        guest = cluster.start_qemu(0, "quickstart")
        source.process.communicate(b"quit\n")
        guest.check_command("write -P 3 0 64k")
        cluster.restart_gateway(0)
        error = guest.run_command("write -P 4 0 64k")
        return bool(error), f"after the restart, the running guest has {error=}"


run_test(test_restart)
