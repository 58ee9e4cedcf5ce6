#!/usr/bin/python3
"""Two members return to an image from after a purge, and the third loses its disk. A drained node has later blocks.

Expected (O17): EIO, and after `loss accept` those blocks of the drained node.
"""

import signal
import time

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import BLOCK_BYTES, HarnessError, LocalCluster, read_generations, run_scenario, wait_until, write_generation

RESTORED_NODES = ["node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        # This many tombstones start the purge at once, instead of within an hour.
        for first_index in range(128, 2048, 64):
            for index in range(first_index, first_index + 64, 2):
                handle.pwrite(b"xx", (index + 1) * BLOCK_BYTES - 1)
            handle.trim(64 * BLOCK_BYTES, first_index * BLOCK_BYTES)
        time.sleep(5)
        cluster.kill_processes(*RESTORED_NODES, signal_number=signal.SIGTERM)
        for name in RESTORED_NODES:
            cluster.save_image(name, "image")
        cluster.start_processes(*RESTORED_NODES)
        write_generation(handle, 1, 8)
        handle.shutdown()
        if not wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 60):
            raise HarnessError("some blocks lack their third copy")
        cluster.run_command("cluster", "add-node", "--quota", "64MiB")
        cluster.run_command("node", "drain", "node-0")
        if not wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 60):
            raise HarnessError("node-0 is not drained")
        cluster.kill_processes(*RESTORED_NODES)
        cluster.erase_disks("node-3")
        for name in RESTORED_NODES:
            cluster.restore_image(name, "image")
        cluster.start_processes(*RESTORED_NODES, "node-3")

        def list_survivors():
            return [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]

        if not wait_until(lambda: list_survivors() == [None] * 16, 60):
            raise HarnessError("the groups did not lose all members")
        time.sleep(3)
        cluster.run_command("group", "rebuild", "--yes")
        if failure := check_doubtful_blocks(cluster, 8):
            return failure
        accept_losses(cluster)
        if zero_count := list(read_generations(cluster.open_volume("quickstart"), 8)).count(0):
            return f"{zero_count} of 128 blocks read as zeros, although node-0 has their latest version"
    return None


run_scenario(run_test)
