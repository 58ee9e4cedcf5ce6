#!/usr/bin/python3
"""The controllers and three of six nodes lose their disks and start first. A scheduled `controller backup` runs.

Expected: it does not replace the good backup with one that has no volumes.
With --control, the intact nodes start first.
"""

import time

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, run_scenario

INTACT_NODES, LOST_NODES = ["node-0", "node-1", "node-2"], ["node-3", "node-4", "node-5"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        for _ in LOST_NODES:
            cluster.run_command("cluster", "add-node", "--rack", "lost")
        path = cluster.directory.parent / "backup"
        cluster.run_command("controller", "backup", path)
        cluster.kill_processes("gateway-0", *INTACT_NODES)
        cluster.erase_disks(*CONTROLLERS, *LOST_NODES)
        cluster.start_processes(*(INTACT_NODES if IS_CONTROL else []), *CONTROLLERS, *LOST_NODES)
        time.sleep(8)
        result = cluster.run_command("controller", "backup", path, check=False)
        if b"quickstart" not in path.read_bytes():
            return f"the backup was replaced by one without volumes: {result.summary}"
    return None


run_scenario(run_test)
