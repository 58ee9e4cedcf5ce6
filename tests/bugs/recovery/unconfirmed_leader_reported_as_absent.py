#!/usr/bin/python3
"""All controllers reboot while two nodes are down. `status` must not say that a majority of them must be started."""

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, print_progress, run_scenario, time


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("node-0", *([] if IS_CONTROL else ["node-1"]))
        cluster.reboot_machines(*CONTROLLERS)
        cluster.start_processes(*CONTROLLERS)
        time.sleep(12)
        print_progress(cluster.run_command("controller", "list").summary)
        reasons = [reason for reason in cluster.get_status()["reasons"] if "no leader" in reason]
        return f"all controllers run, and status says {reasons}" if reasons else None


run_scenario(run_test)
