#!/usr/bin/env python3
"""Two of three nodes are down, so no group has a majority. A volume is renamed.

Expected: a new volume can have its former name. With --control, only one node is down.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_scenario


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.kill_processes("node-0", *([] if IS_CONTROL else ["node-1"]))
        # Without a majority, the command exits with 1 although the rename is in effect.
        cluster.run_command("volume", "rename", "quickstart", "archive", check=False)
        cluster.run_command("volume", "info", "archive")
        result = cluster.run_command("volume", "create", "quickstart", "--size", "8M", check=False)
        return f"the name cannot be reused: {result.summary}" if result.returncode else None


run_scenario(run_test)
