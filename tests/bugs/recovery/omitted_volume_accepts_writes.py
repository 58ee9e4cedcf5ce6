#!/usr/bin/env python3
"""A volume is created and written while node-0 is down. `controller rebuild --force` reads only node-0 and omits
that volume. The other nodes then return.

Expected (B1): a later write is refused or stays readable, and a second rebuild restores the earlier write.
With --control, they return before the rebuild. --single-rebuild leaves out the second rebuild.
"""

import signal
import sys

import nbd
from local_cluster import IS_CONTROL, HarnessError, LocalCluster, run_scenario, wait_until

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
        cluster.run_command("volume", "create", "new", "--size", "8M")
        handle = cluster.open_volume("new")
        handle.pwrite(b"x" * 4096, 0)
        cluster.kill_processes(*RETURNING_NODES)
        cluster.restart_controllers_empty()
        cluster.start_processes("node-0", *(RETURNING_NODES if IS_CONTROL else []))
        cluster.run_command("controller", "rebuild", "--yes", "--force")
        if not IS_CONTROL:
            cluster.start_processes(*RETURNING_NODES)
        cluster.wait_until_healthy()
        # Until the rebuilt catalog arrives, the gateway cannot know of the omission.
        wait_until(lambda: IS_CONTROL or not is_exported(cluster), 30)
        expected = b"y"
        try:
            handle.pwrite(b"y" * 4096, 0)
        except nbd.Error as error:
            print(f"the write was refused: {error}")
            expected = b"x"
            if "--single-rebuild" not in sys.argv:
                cluster.restart_controllers_empty()
                cluster.run_command("controller", "rebuild", "--yes")
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        try:
            value = cluster.open_volume("new").pread(1, 0)
        except nbd.Error as error:
            order = "after" if expected == b"y" else "before"
            return f"a write that was acknowledged {order} the rebuild is unreadable: {error}"
        return None if value == expected else f"{value=}, {expected=}"


run_scenario(run_test)
