#!/usr/bin/python3
"""Clients fill the cluster while one of six nodes is down within its grace period. The node is then removed.

Expected: its copies are restored, because their space was kept from new blocks.
--control removes the node before the cluster fills.
"""

import time

from pressure_support import IS_CONTROL, MIB, LocalCluster, fill_volume, run_test, wait_until


def test_replacement():
    with LocalCluster("--nodes", 6, "--quota", "64MiB") as cluster:
        volume = cluster.create_volume("guest", "1GiB")
        fill_volume(volume, end_offset=30 * MIB)
        time.sleep(2)
        cluster.kill_process("node-0")
        time.sleep(10)
        if IS_CONTROL:
            cluster.run_command("node", "remove", "node-0")
            time.sleep(5)
        fill_volume(volume, 30 * MIB)
        if not IS_CONTROL:
            cluster.run_command("node", "remove", "node-0")
        wait_until(lambda: cluster.run_fsck()["under_replicated_count"] == 0, 30)
        cluster.print_nodes()
        block_count = cluster.run_fsck()["under_replicated_count"]
    return block_count == 0, f"{block_count} blocks remain with two copies"


run_test(test_replacement)
