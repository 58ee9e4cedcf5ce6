#!/usr/bin/python3
"""After a power loss, node-0 is removed by force while two other nodes are still absent. The controllers are then lost.

Expected (R22): `node remove` fails while a rebuild may not find it. Once it has succeeded, the node stays removed.
"""

from local_cluster import CONTROLLERS, LocalCluster, print_progress, run_scenario

NODES = [f"node-{index}" for index in range(5)]


def run_test():
    with LocalCluster("--quota", "32MiB", "--nodes", 5, "--groups", 64) as cluster:
        cluster.reboot_machines(*CONTROLLERS, *NODES)
        cluster.start_processes(*CONTROLLERS, *NODES[3:])
        result = cluster.run_command("node", "remove", "node-0", "--force", check=False)
        print_progress(result.summary)
        if result.returncode:
            cluster.start_processes("node-1", "node-2")
            cluster.run_command("node", "remove", "node-0", "--force")
        cluster.restart_controllers_empty()
        if not result.returncode:
            cluster.start_processes("node-1", "node-2")
        cluster.run_command("controller", "rebuild", "--yes")
        if (node := cluster.get_node("node-0")) and node["state"] != "removed":
            return f"the removal succeeded, but node-0 has state={node['state']!r} after the rebuild"
    return None


run_scenario(run_test)
