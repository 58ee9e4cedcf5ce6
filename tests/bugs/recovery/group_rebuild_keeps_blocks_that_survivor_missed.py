#!/usr/bin/python3
"""A member is down and misses new blocks. One other member returns to an image that has them, and one loses its disk.

Expected (O17): EIO, and after `loss accept` those blocks of the image.
"""

import signal

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import HarnessError, LocalCluster, read_generations, run_scenario, wait_until, write_generation


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 8)
        cluster.kill_processes("node-1", signal_number=signal.SIGTERM)
        cluster.save_image("node-1", "image")
        cluster.start_processes("node-1")
        write_generation(handle, 1, 1, 8)
        handle.shutdown()
        cluster.kill_processes("node-1")
        cluster.restore_image("node-1", "image")
        cluster.erase_disks("node-2")
        cluster.start_processes("node-0", "node-1", "node-2")

        def is_ready_for_rebuild():
            survivors = [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]
            states = [node["state"] for node in cluster.get_status()["nodes"]]
            return survivors == ["node-0"] * 16 and "down" not in states

        if not wait_until(is_ready_for_rebuild, 60):
            raise HarnessError("a node is down, or node-0 is not the only survivor")
        cluster.run_command("group", "rebuild", "--yes")
        if failure := check_doubtful_blocks(cluster, 8):
            return failure
        accept_losses(cluster)
        if zero_count := read_generations(cluster.open_volume("quickstart"), 8).count(0):
            return f"{zero_count} of 128 blocks read as zeros, although the image of node-1 has them"
    return None


run_scenario(run_test)
