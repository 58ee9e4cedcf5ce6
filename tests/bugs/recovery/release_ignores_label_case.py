#!/usr/bin/python3
"""A hold on host "NODE-1" is released as "node-1".

Expected (docs/install.md: labels ignore ASCII case): the hold ends, or the release fails.
With --control, both commands use the same spelling.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_scenario


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.run_command("maintenance", "hold", "--host", "node-1" if IS_CONTROL else "NODE-1")
        release = cluster.run_command("maintenance", "release", "--host", "node-1", check=False)
        holds = cluster.get_status()["holds"]
        return f"{release.summary} But holds={holds}" if release.returncode == 0 and holds else None


run_scenario(run_test)
