#!/usr/bin/python3
"""After a power loss, three nodes do not return, and the operator removes them as `status` advises.

Expected (docs/controllers.md): one `node remove NODE... --force` succeeds, and ends the controllers' wait.
With --control, two nodes do not return.
"""

from local_cluster import CONTROLLERS, IS_CONTROL, HarnessError, LocalCluster, run_scenario, wait_until

NODES = [f"node-{index}" for index in range(4)]
LOST_COUNT = 2 if IS_CONTROL else 3


def run_test():
    with LocalCluster("--quota", "32MiB", "--nodes", 4, "--groups", 64) as cluster:
        cluster.reboot_machines(*CONTROLLERS, *NODES)
        cluster.start_processes(*CONTROLLERS, *NODES[LOST_COUNT:])

        def is_removal_advised():
            return any("node remove NODE... --force" in reason for reason in cluster.get_status()["reasons"])

        if not wait_until(is_removal_advised, 60):
            raise HarnessError("the controllers do not wait for the nodes")
        result = cluster.run_command("node", "remove", *NODES[:LOST_COUNT], "--force", check=False)
        return f"the advised removal fails: {result.summary}" if result.returncode else None


run_scenario(run_test)
