"""A cluster with little data grows from 3 to 9 nodes, and a volume then writes 30% of the usable space.

Expected: each node's group count comes within 20% of the mean, so no node has twice the mean fill.
"""

import os

from separate_processes import MIB, Cluster, print_progress, run_scenario, wait_until

GROUP_COUNT = 8192
MEAN_GROUP_COUNT = 3 * GROUP_COUNT / 9


def list_failures():
    with Cluster(quota="128M", group_count=GROUP_COUNT) as cluster:
        cluster.start_all_processes()
        cluster.create_volume("first", 12 * MIB)
        for index in range(3, 9):
            cluster.add_node(f"node-{index}", "128M")
        cluster.start_all_processes()

        def is_rebalanced():
            nodes = cluster.get_json("status")["nodes"]
            return len(nodes) == 9 and all(0.8 <= node["group_count"] / MEAN_GROUP_COUNT <= 1.2 for node in nodes)

        is_balanced = wait_until(is_rebalanced, 60)
        print_progress("groups:", [node["group_count"] for node in cluster.get_json("status")["nodes"]])
        if not is_balanced:
            return ["a node's group count is not within 20% of the mean"]
        cluster.run_qblock("volume", "create", "second", "--size", 80 * MIB)
        handle = cluster.open_export("second")
        for offset in range(0, 80 * MIB, MIB):
            handle.pwrite(os.urandom(MIB), offset)

        def get_sizes():
            sizes = [node["required_bytes"] // MIB for node in cluster.get_json("status")["nodes"]]
            return sizes if sum(sizes) >= 3 * 88 else None

        sizes = wait_until(get_sizes, 30)
        return [f"a node has over twice the mean fill: MiB={sizes}"] if max(sizes) > 2 * sum(sizes) / 9 else []


run_scenario(list_failures)
