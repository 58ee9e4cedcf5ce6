#!/usr/bin/python3
"""Fifteen surplus copies on a drained node are damaged, and the operator lowers that node's quota.

Expected (S9): the node's files shrink to the quota. --control leaves the damage out.
"""

import os
import time

from pressure_support import IS_CONTROL, MIB, PAGE_BYTES, LocalCluster, run_test, wait_until

QUOTA_BYTES, DATA_MIB, MARKER = 48 * MIB, 160, b"payload!"


def count_file_bytes(cluster):
    return sum(path.stat().st_size for path in (cluster.directory / "node-0/data").iterdir())


def test_shrink_with_damaged_surplus_copy():
    with LocalCluster("--nodes", 4, "--quota", "256MiB") as cluster:
        volume = cluster.create_volume("guest", "1GiB")
        for index in range(DATA_MIB):
            volume.write_bytes(index * MIB, MARKER * (MIB // len(MARKER)))
        time.sleep(3)
        cluster.run_command("node", "drain", "node-0")
        assert wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 90), "node-0 is not drained"
        cluster.kill_process("node-0")
        with open(cluster.directory / "node-0/data/store.data", "r+b") as file:
            content = file.read()
            # Demotion keeps about a third of the copies, so several are damaged.
            offsets = [content.index(MARKER * (PAGE_BYTES // len(MARKER)), start * MIB) for start in range(60, 120, 4)]
            for offset in [] if IS_CONTROL else offsets:
                os.pwrite(file.fileno(), b"X", offset)
            os.fsync(file.fileno())
        cluster.start_process("node-0")
        time.sleep(3)
        cluster.run_command("node", "set-quota", "node-0", QUOTA_BYTES)
        is_shrunk = wait_until(lambda: count_file_bytes(cluster) <= QUOTA_BYTES, 45)
        cluster.print_nodes()
        file_mib = count_file_bytes(cluster) // MIB
    return is_shrunk, f"the files of node-0 take {file_mib} MiB with a quota of {QUOTA_BYTES // MIB} MiB"


run_test(test_shrink_with_damaged_surplus_copy)
