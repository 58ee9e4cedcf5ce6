#!/usr/bin/python3
"""Blocks are discarded and purged. One member then returns to an earlier image, and another loses its disk.

Expected (O17, docs/recover.md): EIO. The third member is intact and has every write, so with --survivor-only the blocks
are zeros after `loss accept`. With --control, the tombstones are not purged. With --damaged, the image has
a damaged record table. With --upgrade, QBLOCK_PREVIOUS (0.1.0) runs the cluster until the loss.
"""

import os
import signal
import sys
import time

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    BLOCK_BYTES,
    CONTROLLERS,
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)

IS_UPGRADE = "--upgrade" in sys.argv
NODES = ["node-0", "node-1", "node-2"]


def run_test():
    binary = os.environ["QBLOCK_PREVIOUS" if IS_UPGRADE else "QBLOCK"]
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, binary=binary) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 8)
        time.sleep(1)
        cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
        cluster.save_image("node-1", "image")
        cluster.start_processes("node-1")
        write_generation(handle, 2, 8)
        handle.trim(8 * MIB, 0)
        # This many tombstones start the purge at once, instead of within an hour.
        for first_index in [] if IS_CONTROL else range(128, 2048, 64):
            for index in range(first_index, first_index + 64, 2):
                handle.pwrite(b"xx", (index + 1) * BLOCK_BYTES - 1)
            handle.trim(64 * BLOCK_BYTES, first_index * BLOCK_BYTES)
        handle.shutdown()
        time.sleep(12)
        if IS_UPGRADE:
            cluster.kill_processes("gateway-0", "monitor-0", *NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
            cluster.binary = os.environ["QBLOCK"]
            cluster.start_processes(*CONTROLLERS, *NODES, "gateway-0")
            cluster.wait_until_healthy()
        cluster.kill_processes("node-1", "node-2")
        cluster.restore_image("node-1", "image")
        if "--damaged" in sys.argv:
            with open(cluster.directory / "node-1/data/store.table", "r+b") as table:
                table.write(b"x" * 4096)
        cluster.erase_disks("node-2")
        cluster.start_processes("node-1", "node-2")

        def list_survivors():
            return [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]

        if not wait_until(lambda: list_survivors() == ["node-0"] * 16, 60):
            raise HarnessError(f"survivors={list_survivors()}")
        if not wait_until(lambda: all(node["state"] != "down" for node in cluster.get_status()["nodes"]), 60):
            raise HarnessError("a node is down")
        cluster.run_command("group", "rebuild", "--yes", "--survivor-only")
        if failure := check_doubtful_blocks(cluster, 8):
            return failure
        accept_losses(cluster)
        if block_count := read_generations(cluster.open_volume("quickstart"), 8).count(1):
            return f"{block_count} of 128 discarded blocks have their first content again, despite an intact member"
    return None


run_scenario(run_test)
