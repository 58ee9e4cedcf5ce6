#!/usr/bin/env python3
"""A volume is deleted while all nodes are down. The controllers are then lost and rebuilt.

Expected: the volume stays deleted. With --control, the nodes stop after the deletion.
"""

from local_cluster import IS_CONTROL, HarnessError, LocalCluster, run_scenario

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.open_volume("quickstart").pwrite(b"x", 0)
        cluster.kill_processes("gateway-0", "monitor-0", *([] if IS_CONTROL else NODES))
        result = cluster.run_command("volume", "delete", "quickstart", "--yes", "--force", check=False)
        if cluster.query_json("volume", "list"):
            raise HarnessError(f"the deletion is not in effect: {result.summary}")
        cluster.kill_processes(*NODES)
        cluster.restart_controllers_empty()
        cluster.start_processes(*NODES)
        cluster.run_command("controller", "rebuild", "--yes")
        return "the deleted volume is listed again" if cluster.query_json("volume", "list") else None


run_scenario(run_test)
