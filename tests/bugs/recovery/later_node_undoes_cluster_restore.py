#!/usr/bin/env python3
"""The stopped cluster returns to a backup. A node that was added after the backup then starts with its own disk.

Expected (B1): a volume that was deleted after the backup stays restored. With --control, that node's disk is erased.
"""

import signal
import time

from local_cluster import CONTROLLERS, IS_CONTROL, HarnessError, LocalCluster, run_scenario, wait_until

NAMES = ["node-0", "node-1", "node-2", *CONTROLLERS]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.kill_processes("monitor-0", "gateway-0", *NAMES, signal_number=signal.SIGTERM)
        for name in NAMES:
            cluster.save_image(name, "image")
        cluster.start_processes(*NAMES)
        cluster.run_command("volume", "delete", "quickstart", "--yes", "--force")
        cluster.run_command("cluster", "add-node")
        if not wait_until(lambda: "node-3" in [node["name"] for node in cluster.get_status()["nodes"]], 60):
            raise HarnessError("node-3 has not registered")
        # No command shows when node-3 has stored the catalog.
        time.sleep(2)
        cluster.kill_processes("node-3")
        cluster.restore_cluster(NAMES, "image")
        if IS_CONTROL:
            cluster.erase_disks("node-3")
        cluster.start_processes("node-3")
        if wait_until(lambda: "controller rebuild" in str(cluster.get_status()["reasons"]), 15):
            return "the later node has stopped the controllers"
        return None if cluster.query_json("volume", "list") else "the restored volume is deleted again"


run_scenario(run_test)
