#!/usr/bin/python3
"""All nodes' data directories return to one backup, their witness files stay, and the controllers are empty.

Expected: without `cluster restore` every node detects the rollback. Both rebuilds then make the restored data available,
and `--abandon` removes no node, because all of them reply.
With --control, the controllers keep their data.
"""

import signal
import time

from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    read_generations,
    run_scenario,
    write_generation,
)

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 4)
        backup_path = cluster.directory.parent / "backup"
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.run_command("controller", "backup", backup_path)
        cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
        for name in NODES:
            cluster.save_image(name, "image")
        cluster.start_processes(*NODES)
        time.sleep(2)
        cluster.kill_processes(*CONTROLLERS, *NODES)
        for name in NODES:
            cluster.restore_image(name, "image")
        if not IS_CONTROL:
            cluster.erase_disks(*CONTROLLERS)
        cluster.start_processes(*CONTROLLERS, *NODES)
        time.sleep(6)
        command = ["controller", "restore", backup_path, "--abandon", *NODES, "--yes"]
        if not IS_CONTROL and (result := cluster.run_command(*command, check=False)).returncode:
            return f"with all nodes running, the restore fails: {result.summary}"
        cluster.run_command("group", "rebuild", "--yes")
        cluster.run_command("loss", "accept", "quickstart", "--yes")
        cluster.start_processes("gateway-0")
        generations = set(read_generations(cluster.open_volume("quickstart"), 4))
        return None if generations == {1} else f"generations={generations}"


run_scenario(run_test)
