#!/usr/bin/python3
"""A node restarts with a lower `quota` in its file while the controllers are lost.

Expected (S9): its files stay within that quota. With --control, the controllers are only stopped.
With --erased, the node also gets an empty disk.
"""

import re
import signal
import sys
import time

from local_cluster import CONTROLLERS, IS_CONTROL, MIB, LocalCluster, run_scenario, write_generation

QUOTA_BYTES = 48 * MIB


def run_test():
    with LocalCluster("--quota", "128MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes(*CONTROLLERS)
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        if "--erased" in sys.argv:
            cluster.erase_disks("node-0")
        path = cluster.directory / "node-0/config.toml"
        path.write_text(re.sub(r"quota = \d+", f"quota = {QUOTA_BYTES}", path.read_text()))
        cluster.start_processes("node-0")
        if IS_CONTROL:
            cluster.start_processes(*CONTROLLERS)
        else:
            cluster.restart_controllers_empty()
            cluster.run_command("controller", "rebuild", "--yes")
        cluster.wait_until_healthy()
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        cluster.start_processes("node-0")
        time.sleep(4)
        if cluster.get_node("node-0")["quota_bytes"] == QUOTA_BYTES:
            return None
        write_generation(cluster.open_volume("quickstart"), 1, 80)
        time.sleep(3)
        node = cluster.get_node("node-0")
        return f"quota={QUOTA_BYTES} is ignored: quota_bytes={node['quota_bytes']} file_bytes={node['file_bytes']}"


run_scenario(run_test)
