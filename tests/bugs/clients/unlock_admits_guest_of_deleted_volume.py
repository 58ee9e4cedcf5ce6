#!/usr/bin/env python3
"""A volume is deleted with --force under a guest on the Unix socket of gateway-0, and its name is reused. The new
volume is detached from gateway-1 with --force. That guest is stopped, the volume is unlocked, and gateway-0 restarts.

The first guest's read must fail instead of returning the new volume's data. --control: no detach and no unlock.
--tcp: the first guest uses TCP. --early-restart: gateway-0 restarts before the unlock.
"""

import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS
from tcp_guest import start_guest


def test_read():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        old_guest = start_guest(cluster, 0, "quickstart", SHORT_RECONNECT_SECONDS)
        old_guest.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        cluster.attach_guest(1)
        new_guest = cluster.start_qemu(1, "quickstart")
        new_guest.check_command("write -P 0xbb 0 4k")
        if not IS_CONTROL:
            cluster.run_qblock("volume", "detach", "quickstart", "--force")
        new_guest.kill_process()
        if "--early-restart" in sys.argv:
            cluster.restart_gateway(0)
        if not IS_CONTROL:
            cluster.run_qblock("volume", "unlock", "quickstart")
        cluster.stop_gateway(1)
        if "--early-restart" not in sys.argv:
            cluster.restart_gateway(0)
        error = old_guest.run_command("read -P 0xbb 0 4k")
        return error is None, f"the old guest's read: {error or 'data of the new volume'}"


run_test(test_read)
