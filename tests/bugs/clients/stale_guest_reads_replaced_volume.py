#!/usr/bin/env python3
"""A volume is deleted with --force under a guest on the Unix socket, and its name is reused. The gateway restarts.

The guest's read must fail instead of returning the new volume's data. --control: no restart.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS


def test_read():
    with LocalCluster() as cluster:
        guest = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        guest.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        cluster.start_qemu(1, "quickstart").check_command("write -P 0xbb 0 4k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        error = guest.run_command("read -P 0xbb 0 4k")
        return error is None, f"the old guest's read: {error or 'data of the new volume'}"


run_test(test_read)
