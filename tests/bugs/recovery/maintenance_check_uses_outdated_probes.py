"""A gateway without open volumes dies, so `maintenance check` waits 8 s for it. node-1 is killed during that wait.

Expected: the check does not approve the stop of node-0 several seconds later.
With --control, node-1 is killed before the command.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_scenario


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, "--gateways", 2) as cluster:
        arguments = ("maintenance", "check", "--host", "node-0")
        cluster.wait_until_healthy()
        cluster.run_command(*arguments)
        cluster.kill_processes("gateway-1", *(["node-1"] if IS_CONTROL else []))
        check = cluster.spawn_command(*arguments)
        time.sleep(2)
        cluster.kill_processes("node-1")
        kill_time = time.monotonic()
        output = check.communicate()[0].strip()
        delay = time.monotonic() - kill_time
        return None if check.returncode or delay < 3 else f"{delay:.1f} s after node-1 was killed: {output}"


run_scenario(run_test)
