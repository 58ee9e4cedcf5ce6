#!/usr/bin/python3
"""S2, S5, C6: a deletion frees space while the nodes reach the controllers and gateways, but not each other."""

import itertools
import time

from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "16MiB")
        handle = open_export("disk")
        handle.pwrite(b"\1" * 16 * MIB, 0)
        handle.shutdown()

        def wait_for_usage(predicate):
            deadline = time.monotonic() + 30
            while True:
                used_bytes = [node["used_bytes"] for node in cluster.get_json("status")["nodes"]]
                if all(map(predicate, used_bytes)) or time.monotonic() > deadline:
                    return used_bytes
                time.sleep(0.2)

        assert min(wait_for_usage(bool)) > 0, "a node reports no copies"
        cluster.set_link_rules([] if is_control else list(itertools.permutations(cluster.list_names("node"), 2)))
        cluster.run_qblock("volume", "delete", "disk", "--yes", "--force")
        used_bytes = wait_for_usage(lambda node_bytes: node_bytes == 0)
        return not any(used_bytes), f"after the deletion: {used_bytes=}"


run_reproduction(check_product)
