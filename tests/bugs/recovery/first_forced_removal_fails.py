#!/usr/bin/python3
"""After a power loss, three nodes do not return, and the operator removes each one as `status` advises.

Expected (docs/controllers.md): each `node remove NODE --force` succeeds. With --control, two nodes do not return.
"""

import time

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, run_scenario

NODES = [f"node-{index}" for index in range(4)]
LOST_COUNT = 2 if IS_CONTROL else 3


def run_test():
    with LocalCluster("--quota", "32MiB", "--nodes", 4, "--groups", 64) as cluster:
        cluster.kill_processes(*CONTROLLERS, *NODES)
        cluster.start_processes(*CONTROLLERS, *NODES[LOST_COUNT:])
        time.sleep(7)
        for name in NODES[:LOST_COUNT]:
            result = cluster.run_command("node", "remove", name, "--force", check=False)
            if result.returncode:
                return f"the advised removal of {name} fails: {result.summary}"
    return None


run_scenario(run_test)
