#!/usr/bin/env python3
"""QBLOCK_PREVIOUS (0.1.0) raises a node's quota and is upgraded. That node and the controllers then lose their disks.

Expected: the raised quota remains after `controller rebuild`. With --control, the node keeps its disk.
"""

import os
import signal

from local_cluster import CONTROLLERS, IS_CONTROL, MIB, HarnessError, LocalCluster, run_scenario, wait_until

NODES = ["node-0", "node-1", "node-2"]
QUOTA_BYTES = 96 * MIB


def run_test():
    binary = os.environ["QBLOCK_PREVIOUS"]
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, binary=binary) as cluster:
        cluster.run_command("node", "set-quota", "node-0", QUOTA_BYTES)
        cluster.kill_processes("gateway-0", "monitor-0", *NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
        cluster.binary = os.environ["QBLOCK"]
        cluster.start_processes(*CONTROLLERS, *NODES)
        cluster.wait_until_healthy()
        # This returns once the nodes have stored the current state.
        cluster.run_command("volume", "create", "new", "--size", "8M")
        if not wait_until(lambda: cluster.get_node("node-0")["quota_bytes"] == QUOTA_BYTES, 60):
            raise HarnessError("the quota is not raised")
        if not IS_CONTROL:
            cluster.erase_disks("node-0")
        cluster.restart_controllers_empty()
        cluster.run_command("controller", "rebuild", "--yes")
        if not IS_CONTROL:
            cluster.start_processes("node-0")
        cluster.wait_until_healthy()
        # Only a node that has registered again receives copies.
        cluster.start_processes("gateway-0")
        cluster.open_volume("new").pwrite(b"x", 0)
        if not wait_until(lambda: cluster.get_node("node-0")["required_bytes"], 60):
            raise HarnessError("node-0 has not rejoined its groups")
        if (quota_bytes := cluster.get_node("node-0")["quota_bytes"]) != QUOTA_BYTES:
            return f"the raise is undone: {quota_bytes=}"
    return None


run_scenario(run_test)
