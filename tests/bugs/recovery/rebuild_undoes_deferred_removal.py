#!/usr/bin/python3
"""After a power loss, node-0 is removed by force while two other nodes are still absent. The controllers are then lost.

Expected (docs/controllers.md): `node remove` warns if a rebuild may not find it; otherwise the node stays removed.
With --control, the other nodes start before the removal.
"""

import time

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, print_progress, run_scenario

NODES = [f"node-{index}" for index in range(5)]


def run_test():
    with LocalCluster("--quota", "32MiB", "--nodes", 5, "--groups", 64) as cluster:
        cluster.kill_processes(*CONTROLLERS, *NODES)
        cluster.start_processes(*CONTROLLERS, *NODES[1 if IS_CONTROL else 3 :])
        time.sleep(7)
        result = cluster.run_command("node", "remove", "node-0", "--force")
        print_progress(result.summary)
        cluster.restart_controllers_empty()
        if not IS_CONTROL:
            cluster.start_processes("node-1", "node-2")
        cluster.run_command("controller", "rebuild", "--yes")
        if (node := cluster.get_node("node-0")) and node["state"] != "removed" and "warn" not in result.stderr.lower():
            return f"the removal succeeded without a warning, but node-0 has state={node['state']!r} after the rebuild"
    return None


run_scenario(run_test)
