#!/usr/bin/python3
"""All members lose their disks, and a drained node has the last copy of each block.

Expected (O19, `node remove --help`): `status` does not call its removal safe, and the removal needs --force.
With --control, the node is not removed, and `group rebuild` recovers every block.
"""

from doubtful_blocks import accept_losses
from local_cluster import (
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)

MEMBERS = ["node-1", "node-2", "node-3"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 8)
        cluster.run_command("cluster", "add-node", "--quota", "64MiB")
        cluster.run_command("node", "drain", "node-0")
        if not wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 60):
            raise HarnessError("node-0 is not drained")
        cluster.erase_disks(*MEMBERS)
        cluster.start_processes(*MEMBERS)

        def list_survivors():
            return [group["survivor"] for group in cluster.query_json("group", "rebuild")["groups"]]

        if not wait_until(lambda: list_survivors() == [None] * 16, 60):
            raise HarnessError("the groups did not lose all members")
        if not wait_until(lambda: all(node["state"] != "down" for node in cluster.get_status()["nodes"]), 60):
            raise HarnessError("a node is down")
        status = cluster.get_status()
        print_progress(status["health"], status["activities"])
        if not IS_CONTROL:
            if any("is now safe" in activity for activity in status["activities"]):
                return "`status` calls the removal of the last copies safe"
            print_progress(cluster.run_command("node", "remove", "node-0", check=False).summary)
        cluster.run_command("group", "rebuild", "--yes")
        accept_losses(cluster)
        if zero_count := read_generations(cluster.open_volume("quickstart"), 8).count(0):
            return f"{zero_count} of 128 blocks read as zeros after a removal without --force"
    return None


run_scenario(run_test)
