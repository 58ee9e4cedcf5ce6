#!/usr/bin/env python3
"""Blocks are discarded while a drained node with surplus copies is down. All three members then lose their disks.

Expected (O17): EIO after `group rebuild`, and zeros after `loss accept --zeros`.
With --control, the drained node loses its disk too.
"""

import signal

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)

NODES = [f"node-{index}" for index in range(4)]


def list_survivors(cluster):
    return [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        cluster.run_command("cluster", "add-node", "--quota", "64MiB")
        cluster.run_command("node", "drain", "node-0")
        if not wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 120):
            raise HarnessError("node-0 is not drained")
        if not wait_until(lambda: cluster.get_node("node-0")["surplus_bytes"], 60):
            raise HarnessError("node-0 has no surplus copy")
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        handle.trim(4 * MIB, 0)
        handle.shutdown()
        cluster.erase_disks(*(NODES if IS_CONTROL else NODES[1:]))
        cluster.start_processes(*NODES)
        if not wait_until(lambda: list_survivors(cluster) == [None] * 16, 60):
            raise HarnessError(f"survivors={list_survivors(cluster)}")
        if not wait_until(lambda: all(node["state"] != "down" for node in cluster.get_status()["nodes"]), 60):
            raise HarnessError("a node is down")
        cluster.run_command("group", "rebuild", "--yes")
        if failure := check_doubtful_blocks(cluster, 4):
            return failure
        ranges = cluster.query_json("loss", "list", "quickstart")[0]["ranges"]
        if not IS_CONTROL and not any(it["has_candidate"] for it in ranges):
            raise HarnessError("no discarded block has a candidate, so --zeros has nothing to do")
        accept_losses(cluster, "--zeros")
        if block_count := sum(read_generations(cluster.open_volume("quickstart"), 4)):
            return f"{block_count} of 64 discarded blocks have their old content again"
    return None


run_scenario(run_test)
