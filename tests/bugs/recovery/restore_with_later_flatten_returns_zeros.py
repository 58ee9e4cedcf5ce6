#!/usr/bin/python3
"""All nodes return to one consistent backup. The controllers are empty, and their backup was saved after a later flatten.

Expected (O16): `controller restore` keeps the clone's data, or refuses and leaves `controller rebuild` able to keep it.
With --control, the clone is not flattened, and the restore must succeed.
"""

import signal

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, read_generations, run_scenario, write_generation

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 8)
        cluster.run_command("snapshot", "create", "quickstart@base")
        cluster.run_command("volume", "clone", "quickstart@base", "clone")
        read_generations(cluster.open_volume("clone"), 8)
        cluster.kill_processes("gateway-0", *NODES, signal_number=signal.SIGTERM)
        for name in NODES:
            cluster.save_image(name, "image")
        cluster.start_processes(*NODES)
        if not IS_CONTROL:
            cluster.run_command("volume", "flatten", "clone")
        path = cluster.directory.parent / "backup"
        cluster.run_command("controller", "backup", path)
        cluster.kill_processes(*CONTROLLERS, *NODES)
        for name in NODES:
            cluster.restore_machine(name, "image")
        cluster.kill_processes("monitor-0")
        cluster.restart_controllers_empty()
        cluster.start_processes(*NODES)
        if cluster.run_command("controller", "restore", path, "--yes", check=IS_CONTROL).returncode:
            cluster.run_command("controller", "rebuild", "--yes")
        cluster.start_processes("gateway-0")
        if zero_count := list(read_generations(cluster.open_volume("clone"), 8)).count(0):
            return f"{zero_count} of the clone's 128 blocks read as zeros"
    return None


run_scenario(run_test)
