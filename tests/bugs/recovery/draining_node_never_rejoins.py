#!/usr/bin/python3
"""A node's disk is replaced while its drain waits for a receiver.

Expected (C7, B7): it catches up, so that each block has three copies again. With --control, it is not draining.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, print_progress, run_scenario, wait_until, write_generation


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 8)
        if not IS_CONTROL:
            cluster.run_command("node", "drain", "node-0")
        cluster.erase_disks("node-0")
        cluster.start_processes("node-0")
        time.sleep(5)
        if wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 45, 1):
            return None
        status = cluster.get_status()
        print_progress(status["reasons"], status["activities"])
        return f"{cluster.query_json('fsck')['under_replicated_count']} blocks have two copies after 50 s"


run_scenario(run_test)
