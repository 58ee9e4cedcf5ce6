#!/usr/bin/python3
"""All nodes return to one consistent backup, of their whole machines, without `cluster restore`. The controllers
are empty, and their latest backup was saved after later drains.

Expected (O16): `controller restore` refuses, or keeps the data as `controller rebuild` does (--control).
"""

import signal
import time
from collections import Counter

from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)

NODES = [f"node-{index}" for index in range(6)]


def run_test():
    with LocalCluster("--quota", "1GiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 8)
        for _ in NODES[3:]:
            cluster.run_command("cluster", "add-node")
        time.sleep(3)
        cluster.kill_processes("gateway-0", "monitor-0", signal_number=signal.SIGTERM)
        cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
        for name in NODES:
            cluster.save_image(name, "image")
        cluster.start_processes(*NODES)
        for name in NODES[:3]:
            cluster.run_command("node", "drain", name)
            if not wait_until(lambda: cluster.get_node(name)["state"] == "drained", 40):
                raise HarnessError(f"{name} is not drained")
        path = cluster.directory.parent / "backup"
        cluster.run_command("controller", "backup", path)
        cluster.kill_processes(*CONTROLLERS, *NODES)
        for name in NODES:
            cluster.restore_machine(name, "image")
        cluster.restart_controllers_empty()
        cluster.start_processes(*NODES)
        arguments = ["rebuild"] if IS_CONTROL else ["restore", path]
        result = cluster.run_command("controller", *arguments, "--yes", check=IS_CONTROL)
        print_progress(result.summary)
        if result.returncode:
            return None
        cluster.start_processes("gateway-0")
        cluster.wait_until_healthy()
        generations = Counter(read_generations(cluster.open_volume("quickstart"), 8))
        if generations[0]:
            exit_code = cluster.run_command("fsck", check=False).returncode
            return f"{generations[0]} of 128 blocks read as zeros, with health ok and fsck exit_code={exit_code}"
    return None


run_scenario(run_test)
