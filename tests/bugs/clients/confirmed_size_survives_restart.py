#!/usr/bin/env python3
"""A guest connects without the controllers and reads. The volume grows, and the guest's gateway restarts.

The guest must still read and write. Requires root.
"""

from local_cluster import LocalCluster, enter_network_namespace, run_test


def test_guest():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", "1M")
        cluster.open_export(0, "desktop").shutdown()
        cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        guest = cluster.start_qemu(0, "desktop")
        guest.check_command("read 0 4k")
        cluster.run_qblock("volume", "resize", "desktop", "--size", "2M")
        cluster.stop_gateway(0)
        cluster.remove_partitions()
        cluster.start_gateway(0)
        errors = [guest.run_command(f"{command} 0 4k") for command in ("read", "read", "write")]
        # The first read fails if the reconnection has also missed the leader and the resize.
        return any(errors[1:]), f"{errors=}"


enter_network_namespace()
run_test(test_guest)
