#!/usr/bin/env python3
"""A volume is created and written while node-0 is down. `controller rebuild --force` reads only node-0 and omits
that volume. The other nodes then return.

Expected (B1, B4): the volume is listed again with the earlier write, and a later write is refused or stays readable.
With --control, they return before the rebuild. With --clone, it is the clone of a snapshot that node-0 has missed too.
"""

import signal
import sys

import nbd
from local_cluster import IS_CONTROL, HarnessError, LocalCluster, run_scenario, wait_until

IS_CLONE = "--clone" in sys.argv
RETURNING_NODES = ["node-1", "node-2"]


def is_exported(cluster):
    try:
        cluster.open_volume("new").shutdown()
    except nbd.Error:
        return False
    return True


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.open_volume("quickstart").pwrite(b"x", 0)
        if not wait_until(lambda: cluster.get_node("node-0")["required_bytes"], 60):
            raise HarnessError("node-0 has not stored the first volume's block")
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        if IS_CLONE:
            cluster.run_command("snapshot", "create", "quickstart@golden")
            cluster.run_command("volume", "clone", "quickstart@golden", "new")
        else:
            cluster.run_command("volume", "create", "new", "--size", "8M")
        handle = cluster.open_volume("new")
        handle.pwrite(b"x" * 8192, 0)
        cluster.kill_processes(*RETURNING_NODES)
        cluster.restart_controllers_empty()
        cluster.start_processes("node-0", *(RETURNING_NODES if IS_CONTROL else []))
        cluster.run_command("controller", "rebuild", "--yes", "--force")
        if not IS_CONTROL:
            cluster.start_processes(*RETURNING_NODES)
        cluster.wait_until_healthy()
        if not wait_until(lambda: len(cluster.query_json("volume", "list")) == 2, 10 if IS_CLONE else 60):
            return "a write that was acknowledged before the rebuild is unreadable: the volume is not listed"
        allowed_values = [b"yx"]
        try:
            handle.pwrite(b"y" * 4096, 0)
        except nbd.Error as error:
            print(f"the write failed: {error}")
            allowed_values = [b"xx", b"yx"] if error.errno == "EIO" else [b"xx"]
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        if not wait_until(lambda: is_exported(cluster), 60):
            return "the listed volume is not exported"
        value = cluster.open_volume("new").pread(2, 4095)
        return None if value in allowed_values else f"{value=}, {allowed_values=}"


run_scenario(run_test)
