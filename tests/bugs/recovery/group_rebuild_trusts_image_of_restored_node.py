#!/usr/bin/python3
"""node-2 is restored from an image that precedes a purged discard. Its next image is taken before it has rejoined the
groups. It then rejoins. Later node-1 loses its disk, and node-2 is restored from that second image.

Expected (O17): EIO, and with --survivor-only zeros after `loss accept`. With --control, the first image is used again.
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
    time.sleep(2)


def save_image(cluster, label):
    cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
    cluster.save_image("node-2", label)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 1) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        time.sleep(1)
        save_image(cluster, "first")
        cluster.start_processes("node-2")
        cluster.wait_until_healthy()
        handle.trim(4 * MIB, 0)
        trigger_purge(handle)
        handle.shutdown()

        # The stop of node-1 prevents the rejoin, which takes hours on a large node.
        cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
        cluster.restore_image("node-2", "first")
        cluster.start_processes("node-2")
        time.sleep(3)
        save_image(cluster, "second")
        cluster.start_processes("node-1", "node-2")
        time.sleep(2)
        cluster.wait_until_healthy()
        if any(read_generations(cluster.open_volume("quickstart"), 4)):
            raise HarnessError("the discarded blocks are not zeros before the loss")

        cluster.erase_disks("node-1")
        cluster.restore_image("node-2", "first" if IS_CONTROL else "second")
        cluster.start_processes("node-1", "node-2")

        def list_survivors():
            return [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]

        if not wait_until(lambda: list_survivors() == ["node-0"], 60):
            raise HarnessError(f"survivors={list_survivors()}")
        if not wait_until(lambda: all(node["state"] != "down" for node in cluster.get_status()["nodes"]), 60):
            raise HarnessError("a node is down")
        print_progress(cluster.run_command("group", "rebuild", "--yes", "--survivor-only").summary)
        if failure := check_doubtful_blocks(cluster, 4):
            return failure
        accept_losses(cluster)
        block_count = sum(map(bool, read_generations(cluster.open_volume("quickstart"), 4)))
        return f"{block_count} of 64 discarded blocks have returned" if block_count else None


run_scenario(run_test)
