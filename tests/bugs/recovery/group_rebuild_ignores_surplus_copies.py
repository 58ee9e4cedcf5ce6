#!/usr/bin/python3
"""All members of the groups lose their disks, while a drained node still has an intact copy of every block.

Expected (docs/recover.md): EIO, and after `loss accept` the latest readable version on any remaining disk.
With --control, the node with the intact disk is still a member.
"""

from collections import Counter

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    HarnessError,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    time,
    wait_until,
    write_generation,
)

MIB_COUNT = 16


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 30)
        lost_nodes = ["node-1", "node-2"]
        if not IS_CONTROL:
            cluster.run_command("cluster", "add-node")
            cluster.run_command("node", "drain", "node-0")
            if not wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 60):
                raise HarnessError("node-0 is not drained")
            lost_nodes.append("node-3")
        cluster.erase_disks(*lost_nodes)
        cluster.start_processes(*lost_nodes)
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 20):
            raise HarnessError("the groups did not lose their majority")
        time.sleep(2)
        print_progress("group rebuild:", cluster.run_command("group", "rebuild", "--yes").summary)
        if failure := check_doubtful_blocks(cluster, MIB_COUNT):
            return failure
        accept_losses(cluster)
        generations = Counter(read_generations(handle, MIB_COUNT))
        if generations[0]:
            return f"{generations[0]} blocks read as zeros, although node-0 has surplus_bytes={cluster.get_node('node-0')['surplus_bytes']} of their latest version"
    return None


run_scenario(run_test)
