#!/usr/bin/env python3
"""`volume delete` without --force deletes a volume on a gateway that has not reached the controllers since its start.

The gateway is shut down, cut off from the controllers and started again. A guest then connects and reads.

Requires root. --control omits the shutdown, so the controllers expect the gateway to run.
--kill then kills the gateway, which ends its announcement on the nodes. --rename renames the volume instead.
"""

import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def test_deletion():
    with LocalCluster(gateway_count=1) as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", "64M")
        cluster.open_export(0, "quickstart").pwrite(b"a", 0)
        if not IS_CONTROL:
            cluster.stop_gateway(0, signal.SIGTERM)
        cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        if not IS_CONTROL:
            cluster.start_gateway(0)
        cluster.start_qemu(0, "desktop").check_command("read 0 4k")
        if "--kill" in sys.argv:
            cluster.stop_gateway(0, signal.SIGKILL)
        if "--rename" in sys.argv:
            is_renamed = cluster.run_qblock("volume", "rename", "desktop", "other", check=False).returncode == 0
            return is_renamed, f"is_open_volume_renamed={is_renamed}"
        is_deleted = cluster.run_qblock("volume", "delete", "desktop", "--yes", check=False).returncode == 0
        return is_deleted, f"is_open_volume_deleted={is_deleted}"


enter_network_namespace()
run_test(test_deletion)
