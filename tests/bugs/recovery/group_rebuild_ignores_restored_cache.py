#!/usr/bin/env python3
"""A member is down and misses new blocks. Another node has cached copies of them, and returns to an image that
has those too. The other two members lose their disks.

Expected (O17): EIO instead of zeros. A restored node drops its cache, so `loss list` must show no candidate for a block
that then reads as zeros. With --control, that node is not restored, and its cached copies are the candidates.
"""

import re
import signal

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)


def create_cached_copies(cluster):
    """Restarts the gateway first, because it offers no block again that it has in memory."""
    cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-0")
    reader = cluster.open_volume("quickstart@golden")

    def list_cached_indexes():
        read_generations(reader, 4)
        blocks = {index: cluster.query_json("block", "locate", "quickstart", index) for index in range(0, 64, 16)}
        return [index for index, block in blocks.items() if any(copy["class"] == "cached" for copy in block["copies"])]

    return wait_until(list_cached_indexes, 8)


def is_ready_for_rebuild(cluster):
    survivors = [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]
    return survivors == ["node-0"] * 16 and all(node["state"] != "down" for node in cluster.get_status()["nodes"])


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        write_generation(cluster.open_volume("quickstart"), 1, 4)
        cluster.run_command("snapshot", "create", "quickstart@golden")
        cluster.run_command("cluster", "add-node", "--rack", "readers")
        path = cluster.directory / "gateway-0/config.toml"
        path.write_text(re.sub(r'rack = ".*"', 'rack = "readers"', path.read_text()))
        if not (cached_indexes := wait_until(lambda: create_cached_copies(cluster), 150)):
            raise HarnessError("node-3 has no cached copy")
        cluster.kill_processes("node-3", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.save_image("node-3", "image")
            cluster.start_processes("node-3")
            cluster.restore_image("node-3", "image")
        cluster.erase_disks("node-1", "node-2")
        cluster.start_processes(*(f"node-{index}" for index in range(4)))
        if not wait_until(lambda: is_ready_for_rebuild(cluster), 60):
            raise HarnessError("a node is down, or node-0 is not the survivor of every group")
        cluster.run_command("group", "rebuild", "--yes")
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        if failure := check_doubtful_blocks(cluster, 4):
            return failure
        ranges = [it for it in cluster.query_json("loss", "list", "quickstart")[0]["ranges"] if it["has_candidate"]]
        accept_losses(cluster)
        generations = read_generations(cluster.open_volume("quickstart"), 4)
        for index in cached_indexes:
            has_candidate = any(0 <= index * BLOCK_BYTES - it["offset_bytes"] < it["length_bytes"] for it in ranges)
            if generations[index] != has_candidate or (IS_CONTROL and not has_candidate):
                return f"block_index={index} has generation={generations[index]} with {has_candidate=}"
    return None


run_scenario(run_test)
