#!/usr/bin/python3
"""A disk is replaced on a node that is above write_limit, and whose groups hold the tombstones of clones.

Expected: the node catches up, because its copies stay far below repair_limit.
--control leaves out the discards.
"""

import shutil

from pressure_support import IS_CONTROL, MIB, LocalCluster, fill_volume, run_test, wait_until

IMAGE_BYTES, CLONE_COUNT, REJOIN_TIMEOUT = 32 * MIB, 40, 50


def test_rejoin():
    with LocalCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        fill_volume(cluster.create_volume("image", IMAGE_BYTES), end_offset=IMAGE_BYTES)
        cluster.run_command("snapshot", "create", "image@base")
        for index in range(CLONE_COUNT):
            cluster.run_command("volume", "clone", "image@base", f"clone-{index}")
            clone = cluster.open_volume(f"clone-{index}")
            for offset in range(0, 0 if IS_CONTROL else IMAGE_BYTES, 4 * MIB):
                clone.trim_bytes(offset, 4 * MIB)
            clone.close()
        fill_volume(cluster.create_volume("filler", "1GiB"), end_offset=10 * MIB)
        cluster.run_command("config", "set", "write_limit", "70%")
        assert wait_until(lambda: cluster.run_fsck()["under_replicated_count"] == 0, 30)

        cluster.kill_process("node-0")
        shutil.rmtree(cluster.directory / "node-0/data")
        cluster.start_process("node-0")
        wait_until(lambda: cluster.get_status()["degraded_group_count"] > 0, 5, 0.1)
        wait_until(lambda: cluster.get_status()["degraded_group_count"] == 0, REJOIN_TIMEOUT)
        cluster.print_nodes()
        group_count, block_count = (
            cluster.get_status()["degraded_group_count"],
            cluster.run_fsck()["under_replicated_count"],
        )
        if group_count:
            cluster.kill_process("node-1")
            print(
                "unavailable groups after node-1 stops:",
                wait_until(lambda: cluster.get_status()["unavailable_group_count"], 10),
            )
    return (
        not group_count,
        f"{group_count} groups lack a member and {block_count} blocks a copy, with timeout={REJOIN_TIMEOUT} s",
    )


run_test(test_rejoin)
