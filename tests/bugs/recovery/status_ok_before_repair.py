#!/usr/bin/python3
"""A node misses writes, and then all nodes restart, as after a power loss or the upgrade to 0.2.0.

Expected (docs/cli.md): health is `degraded` while copies await repair. With --control, only that node restarts.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_scenario, time, wait_until, write_generation

MIB_COUNT = 64
STATUS_LAG_SECONDS = 1.5


def run_test():
    with LocalCluster("--quota", "256MiB", "--nodes", 3, "--groups", 64) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        cluster.kill_processes("node-2")
        write_generation(handle, 2, MIB_COUNT)
        wait_until(lambda: cluster.get_node("node-2")["state"] == "down", 20)
        if not IS_CONTROL:
            cluster.kill_processes("node-0", "node-1")
            cluster.start_processes("node-0", "node-1")
        cluster.start_processes("node-2")
        observations = []
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            health, status_time = cluster.get_status()["health"], time.monotonic()
            block_count = cluster.query_json("fsck")["under_replicated_count"]
            if health == "ok" and block_count == 0:
                break
            if health == "ok":
                observations.append((status_time, block_count))
        if observations and (duration := observations[-1][0] - observations[0][0]) > STATUS_LAG_SECONDS:
            return (
                f"health=ok for {duration:.1f} s while under_replicated_count={observations[0][1]} of {MIB_COUNT * 16}"
            )
    return None


run_scenario(run_test)
