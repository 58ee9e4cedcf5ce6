#!/usr/bin/python3
"""node-2 is drained while it has tombstones. Those blocks are written, node-1 is imaged, and the blocks are discarded
and purged. node-1 then returns to its image, and node-3 loses its disk. node-2 keeps running.

Expected (O17): EIO. The third member is intact, so with --survivor-only the blocks are zeros after `loss accept`.
With --control, node-2 has payloads instead of tombstones.
"""

import signal
import time

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)


def trigger_purge(handle):
    """Create enough tombstones to start the purge at once, instead of within an hour."""
    for first_index in range(256, 2176, 64):
        for index in range(first_index, first_index + 64, 2):
            handle.pwrite(b"xx", (index + 1) * BLOCK_BYTES - 1)
        handle.trim(64 * BLOCK_BYTES, first_index * BLOCK_BYTES)
    time.sleep(3)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 1) as cluster:
        run = cluster.run_command
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 2)
        if not IS_CONTROL:
            handle.trim(2 * MIB, 0)
        run("cluster", "add-node")
        wait_until(lambda: cluster.get_node("node-3"), 60)
        run("node", "drain", "node-2")
        if not wait_until(lambda: cluster.get_node("node-2")["state"] == "drained", 60):
            raise HarnessError("node-2 is not drained")
        write_generation(handle, 2, 2)
        time.sleep(1)
        cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
        cluster.save_image("node-1", "image")
        cluster.start_processes("node-1")
        time.sleep(1)
        cluster.wait_until_healthy()
        handle.trim(2 * MIB, 0)
        trigger_purge(handle)
        handle.shutdown()
        print_progress(run("block", "locate", "quickstart", 0).summary)

        cluster.erase_disks("node-3")
        cluster.restore_image("node-1", "image")
        cluster.start_processes("node-1", "node-3")

        def list_survivors():
            return [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]

        if not wait_until(lambda: list_survivors() == ["node-0"], 60):
            raise HarnessError(f"survivors={list_survivors()}")
        if not wait_until(lambda: all(node["state"] != "down" for node in cluster.get_status()["nodes"]), 60):
            raise HarnessError("a node is down")
        print_progress(run("group", "rebuild", "--yes", "--survivor-only").summary)
        if failure := check_doubtful_blocks(cluster, 2):
            return failure
        accept_losses(cluster)
        block_count = sum(map(bool, read_generations(cluster.open_volume("quickstart"), 2)))
        return f"{block_count} of 32 discarded blocks have returned, despite an intact member" if block_count else None


run_scenario(run_test)
