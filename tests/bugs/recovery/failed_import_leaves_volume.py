#!/usr/bin/python3
"""An import starts while two of three nodes are down, and the controllers run.

Expected (O13): the failed import leaves no volume. With --control, the import fails for a short pipe instead.
"""

import subprocess

from local_cluster import IS_CONTROL, HarnessError, LocalCluster, print_progress, run_scenario


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        if not IS_CONTROL:
            cluster.kill_processes("node-0", "node-1")
        command = cluster.format_command("volume", "import", "image", "-", "--size", 8192 if IS_CONTROL else 4096)
        result = subprocess.run(command, input=b"x" * 4096, capture_output=True, timeout=150, check=False)
        print_progress(f"exit={result.returncode}", result.stderr.decode())
        if not result.returncode:
            raise HarnessError("the import succeeded")
        volumes = cluster.run_command("volume", "list").stdout
        print_progress(volumes)
        return "the failed import has left its volume" if "image" in volumes else None


run_scenario(run_test)
