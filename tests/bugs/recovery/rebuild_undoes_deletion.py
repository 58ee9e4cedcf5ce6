#!/usr/bin/env python3
"""A volume is deleted while all nodes are down. The controllers are then lost and rebuilt.

Expected (R22): the command fails and the volume stays listed, so the rebuild undoes no deletion that anyone has seen,
and the volume keeps its data. With --stored, the nodes stop after the command, and the volume stays deleted.
"""

import sys

from local_cluster import LocalCluster, run_scenario

IS_STORED = "--stored" in sys.argv
NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.open_volume("quickstart").pwrite(b"x", 0)
        cluster.kill_processes("gateway-0", "monitor-0", *([] if IS_STORED else NODES))
        result = cluster.run_command("volume", "delete", "quickstart", "--yes", "--force", check=IS_STORED)
        states = [volume["deleting"] for volume in cluster.query_json("volume", "list")]
        if not IS_STORED and (not result.returncode or states != [True]):
            return f"a deletion that no node has stored counts as complete: {states=}, {result.summary}"
        cluster.kill_processes(*NODES)
        cluster.restart_controllers_empty()
        cluster.start_processes(*NODES, "gateway-0")
        cluster.run_command("controller", "rebuild", "--yes")
        if IS_STORED:
            return "the deleted volume is listed again" if cluster.query_json("volume", "list") else None
        return None if cluster.open_volume("quickstart").pread(1, 0) == b"x" else "the volume has lost its data"


run_scenario(run_test)
