#!/usr/bin/python3
"""A node's quota is lowered below its record table, which clones' trims have grown. No fault.

Expected (S9): the node relocates groups to the three others, which have the space, and its files shrink.
--control also drains the node, which shows that the groups fit elsewhere.
"""

from pressure_support import IS_CONTROL, MIB, LocalCluster, fill_volume, run_test, wait_until

IMAGE_BYTES, CLONE_COUNT, QUOTA_BYTES = 64 * MIB, 150, 20 * MIB


def test_shrink():
    with LocalCluster("--nodes", 4, "--quota", "160MiB") as cluster:
        fill_volume(cluster.create_volume("image", IMAGE_BYTES), end_offset=IMAGE_BYTES)
        cluster.run_command("snapshot", "create", "image@golden")
        for index in range(CLONE_COUNT):
            cluster.run_command("volume", "clone", "image@golden", f"clone-{index}")
            clone = cluster.open_volume(f"clone-{index}")
            clone.trim_bytes(0, IMAGE_BYTES)
            clone.close()
        cluster.run_command("node", "set-quota", "node-0", QUOTA_BYTES)
        if IS_CONTROL:
            cluster.run_command("node", "drain", "node-0")

        def count_file_bytes():
            return sum(path.stat().st_size for path in (cluster.directory / "node-0/data").iterdir())

        is_within_quota = wait_until(lambda: count_file_bytes() <= QUOTA_BYTES, 60)
        cluster.print_nodes()
        return is_within_quota, f"node-0's files take {count_file_bytes() / MIB:.1f} MiB; its quota is {QUOTA_BYTES // MIB} MiB"


run_test(test_shrink)
