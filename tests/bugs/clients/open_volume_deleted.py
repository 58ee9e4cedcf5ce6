#!/usr/bin/env python3
"""`volume delete` without --force deletes volumes that NBD clients have open.

snapshot:  the client has NAME@SNAPSHOT open, as a backup does. No fault is injected.
partition: the client connected while its gateway could not reach the controllers.

Requires root. --control opens the volume instead of its snapshot, and omits the partition.
"""

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def test_deletion():
    with LocalCluster(gateway_count=1) as cluster:
        for name in ("snapshot", "partition"):
            cluster.run_qblock("volume", "create", name, "--size", "64M")
        cluster.run_qblock("snapshot", "create", "snapshot@first")
        backup = cluster.open_export(0, "snapshot" if IS_CONTROL else "snapshot@first")
        backup.pread(4096, 0)
        if not IS_CONTROL:
            cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        cluster.start_qemu(0, "partition").check_command("read 0 4k")
        deleted_names = [
            name
            for name in ("snapshot", "partition")
            if cluster.run_qblock("volume", "delete", name, "--yes", check=False).returncode == 0
        ]
        return bool(deleted_names), f"open volumes deleted without --force: {deleted_names}"


enter_network_namespace()
run_test(test_deletion)
