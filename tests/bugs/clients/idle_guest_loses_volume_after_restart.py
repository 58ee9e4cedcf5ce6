#!/usr/bin/env python3
"""An idle QEMU reconnects only at its next request. A second guest must not take its volume after a SIGTERM restart.

--kill: two restarts with SIGKILL. --tcp: the guests use the TCP listeners.
--control: the first guest reads once after the restart.
"""

import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until
from tcp_guest import start_guest


def test_idle_guest():
    with LocalCluster() as cluster:
        guest = start_guest(cluster, 0, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        second_guest = start_guest(cluster, 1, "quickstart")
        assert second_guest.run_command("write -P 0xaa 0 64k")
        for signal_number in [signal.SIGKILL] * 2 if "--kill" in sys.argv else [signal.SIGTERM]:
            cluster.restart_gateway(0, signal_number)
        if IS_CONTROL:
            guest.check_command("read -P 0xbb 0 64k")
        guest.check_command("sleep 10000")
        description = cluster.describe_volume("quickstart")
        error = second_guest.run_command("write -P 0xaa 0 64k")
        own_error = guest.run_command("write -P 0xcc 64k 64k")
        if error and not own_error:
            # The exit of an idle guest closes the volume at once. That of a TCP guest cannot be seen.
            cluster.restart_gateway(0)
            guest.check_command("sleep 5000")
            guest.kill_process()
            if "--tcp" in sys.argv:
                second_guest.kill_process()
                wait_until(lambda: not cluster.get_volume_info("quickstart")["displaced_gateways"])
                cluster.run_qblock("volume", "unlock", "quickstart")
            start_guest(cluster, 1, "quickstart").check_command("write 0 64k")
        return error is None or bool(
            own_error
        ), f"second guest error={error!r}, first guest error={own_error!r}; before: {description}"


run_test(test_idle_guest)
