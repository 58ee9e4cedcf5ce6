#!/usr/bin/python3
"""node-2 misses a write, node-1's copy is damaged, and node-0, which has the only intact copy, is stopped.

Expected (`node remove --help`): only --force removes a node "if that leaves blocks with fewer than two reachable
copies". With --control, the command is left out, and the block is readable once node-0 has started.
"""

import os
import signal
import subprocess
import time

from local_cluster import BLOCK_BYTES, IS_CONTROL, HarnessError, LocalCluster, print_progress, run_scenario, wait_until


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle, block = cluster.open_volume("quickstart"), os.urandom(BLOCK_BYTES)
        handle.pwrite(os.urandom(BLOCK_BYTES), BLOCK_BYTES)
        cluster.kill_processes("node-2")
        handle.pwrite(block, 0)
        # These writes move the block out of the log.
        for _ in range(100):
            handle.pwrite(os.urandom(BLOCK_BYTES), BLOCK_BYTES)
        handle.shutdown()
        cluster.kill_processes("node-0", "node-1", signal_number=signal.SIGTERM)
        with open(cluster.directory / "node-1/data/store.data", "r+b") as file:
            file.seek(file.read().index(block))
            file.write(bytes(16))
        cluster.start_processes("node-1", "node-2")
        if not wait_until(
            lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["down", "up", "up"], 20
        ):
            raise HarnessError("the node states are not down, up, up")
        print_progress("fsck:", cluster.run_command("fsck", check=False).summary)
        time.sleep(3)
        print_progress(cluster.get_status()["reasons"], cluster.get_status()["activities"])
        if not IS_CONTROL:
            print_progress("node remove:", cluster.run_command("node", "remove", "node-0", check=False).summary)
        cluster.run_command("cluster", "start-process", "node-0", check=False)
        command = ["timeout", "70", "qemu-io", "-f", "raw", "-c", "read 0 64k", cluster.get_uri("quickstart")]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            return f"the last intact copy was removed without --force: {result.stdout.strip()}"
    return None


run_scenario(run_test)
