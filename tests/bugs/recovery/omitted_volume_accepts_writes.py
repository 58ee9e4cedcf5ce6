#!/usr/bin/env python3
"""A volume is created and written while node-0 is down. The controllers are lost, and only node-0 runs.

Expected (R22): `controller rebuild` refuses until the other nodes have returned, and then lists the volume with its data.
With --abandon, the operator gives them up: the volume is gone for good, and no later write to it is acknowledged.
With --clone, it is the clone of a snapshot that node-0 has missed too.
"""

import signal
import sys

import nbd
from local_cluster import HarnessError, LocalCluster, run_scenario, wait_until

ABSENT_NODES = ["node-1", "node-2"]


def check_abandoned_volume(cluster, handle):
    cluster.run_command("controller", "rebuild", "--abandon", *ABSENT_NODES, "--yes")
    for name in ABSENT_NODES:
        cluster.run_command("cluster", "start-process", name, check=False)
    if not wait_until(lambda: not any(map(cluster.get_pid, ABSENT_NODES)), 60):
        return "an abandoned node keeps running"
    try:
        handle.pwrite(b"y" * 4096, 0)
    except nbd.Error:
        names = [volume["name"] for volume in cluster.query_json("volume", "list")]
        return None if names == ["quickstart"] else f"{names=}"
    return "a write to a volume that is not listed was acknowledged"


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.open_volume("quickstart").pwrite(b"x", 0)
        if not wait_until(lambda: cluster.get_node("node-0")["required_bytes"], 60):
            raise HarnessError("node-0 has not stored the first volume's block")
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        if "--clone" in sys.argv:
            cluster.run_command("snapshot", "create", "quickstart@golden")
            cluster.run_command("volume", "clone", "quickstart@golden", "new")
        else:
            cluster.run_command("volume", "create", "new", "--size", "8M")
        handle = cluster.open_volume("new")
        handle.pwrite(b"x" * 8192, 0)
        cluster.kill_processes(*ABSENT_NODES)
        cluster.restart_controllers_empty()
        cluster.start_processes("node-0")
        result = cluster.run_command("controller", "rebuild", "--yes", check=False)
        if not result.returncode or "--abandon" not in result.stderr:
            return f"the rebuild does not ask for the absent nodes: {result.summary}"
        if "--abandon" in sys.argv:
            return check_abandoned_volume(cluster, handle)
        cluster.start_processes(*ABSENT_NODES)
        cluster.run_command("controller", "rebuild", "--yes")
        cluster.wait_until_healthy()
        if len(cluster.query_json("volume", "list")) != 2:
            return "a write that was acknowledged before the rebuild is unreadable: the volume is not listed"
        handle.pwrite(b"y" * 4096, 0)
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        value = cluster.open_volume("new").pread(2, 4095)
        return None if value == b"yx" else f"{value=}"


run_scenario(run_test)
