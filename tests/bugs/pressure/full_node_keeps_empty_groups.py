#!/usr/bin/python3
"""Another program fills the filesystem of one of six nodes before that node has stored a block.

Expected: the node's groups move to the five empty nodes, and writes succeed.
--quota lowers the node's quota instead, which needs no root. --control leaves the trigger out.
"""

import contextlib
import os
import sys
import time

from pressure_support import IS_CONTROL, MIB, LocalCluster, NbdError, run_test

WRITE_COUNT, SETTLE_SECONDS = 12, 30


def limit_node(cluster):
    if "--quota" in sys.argv:
        if not IS_CONTROL:
            cluster.run_command("node", "set-quota", "node-0", cluster.get_node("node-0")["min_quota_bytes"] + MIB)
        return
    cluster.mount_tmpfs("node-0", 128 * MIB)
    # The second pass takes the space that the node frees by shrinking its record table.
    for _ in range(0 if IS_CONTROL else 2):
        with contextlib.suppress(OSError), open(cluster.directory / "node-0/data/filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(MIB))
        time.sleep(5)


def list_write_errors(volume, stripe_indexes):
    errors = []
    for stripe_index in stripe_indexes:
        try:
            volume.write_bytes(stripe_index * MIB, os.urandom(MIB))
            time.sleep(0.5)
        except NbdError as error:
            errors.append(error)
    return errors


def test_writes_beside_full_node():
    with LocalCluster("--nodes", 6, "--quota", "1GiB" if "--quota" in sys.argv else "256MiB") as cluster:
        limit_node(cluster)
        volume = cluster.create_volume("guest", "1GiB")
        time.sleep(3)
        # Refusals during this period give the node a reason and the time to relocate.
        deadline = time.monotonic() + SETTLE_SECONDS
        while list_write_errors(volume, range(WRITE_COUNT)) and time.monotonic() < deadline:
            pass
        time.sleep(8)
        errors = list_write_errors(volume, range(WRITE_COUNT, 2 * WRITE_COUNT))
        cluster.print_nodes()
        print(*errors[:1])
        free_mib = cluster.get_status()["free_bytes"] // MIB
    return not errors, f"{len(errors)} of {WRITE_COUNT} writes of 1 MiB fail, and status reports {free_mib} MiB free"


run_test(test_writes_beside_full_node)
