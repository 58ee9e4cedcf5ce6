"""A cluster with little data grows from 3 to 9 nodes, and a volume then writes 30% of the usable space.

Expected: the new nodes have taken their share of the groups, so no node has twice the mean fill.
"""

import os

from separate_processes import MIB, Cluster, print_progress, run_scenario, wait_until


def list_failures():
    with Cluster(quota="128M", group_count=8192) as cluster:
        cluster.start_all_processes()
        cluster.create_volume("first", 12 * MIB)
        for index in range(3, 9):
            cluster.add_node(f"node-{index}", "128M")
        cluster.start_all_processes()

        def is_rebalanced():
            nodes = cluster.get_json("status")["nodes"]
            return len(nodes) == 9 and all(node["group_count"] > 8192 // 6 for node in nodes)

        wait_until(is_rebalanced, 60)
        print_progress("groups:", [node["group_count"] for node in cluster.get_json("status")["nodes"]])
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
