#!/usr/bin/env python3
"""An idle QEMU reconnects only at its next request. A second guest must not take its volume after a SIGTERM restart.

--kill: two restarts with SIGKILL. --tcp: the guests use the TCP listeners.
--control: the first guest reads once after the restart.
"""

import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import start_guest


def test_idle_guest():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        guest = start_guest(cluster, 0, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        second_guest = cluster.start_bare_qemu(1, "quickstart")
        assert second_guest.run_command("write -P 0xaa 0 64k")
        for signal_number in [signal.SIGKILL] * 2 if "--kill" in sys.argv else [signal.SIGTERM]:
            cluster.restart_gateway(0, signal_number)
        if IS_CONTROL:
            guest.check_command("read -P 0xbb 0 64k")
        guest.check_command("sleep 10000")
        description = cluster.describe_volume("quickstart")
        error = second_guest.run_command("write -P 0xaa 0 64k")
        own_error = guest.run_command("write -P 0xcc 64k 64k")
        return error is None or bool(
            own_error
        ), f"second guest error={error!r}, first guest error={own_error!r}; before: {description}"


run_test(test_idle_guest)
