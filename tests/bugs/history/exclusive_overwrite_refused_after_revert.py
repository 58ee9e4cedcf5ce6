#!/usr/bin/python3
"""S2: after a revert, a full cluster refuses overwrites of blocks that no snapshot shares.

A block that the remaining snapshot does share must still be refused. `--control` also deletes that snapshot.
`--pool` fills a pool instead.
"""

import sys

import nbd
from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction

BLOCK_BYTES = 1 << 16


def write_range(handle, value, length, offset):
    """Returns whether the write found space."""
    try:
        handle.pwrite(bytes([value]) * length, offset)
    except nbd.Error as error:
        if error.errno != "ENOSPC":
            raise
        return False
    return True


def write_snapshot(cluster, name, value, mib_count):
    handle = open_export("disk")
    handle.pwrite(bytes([value]) * mib_count * MIB, 0)
    cluster.run_qblock("snapshot", "create", f"disk@{name}")
    handle.shutdown()


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster:
        cluster.run_qblock("pool", "create", "pool", *(["--quota", "16MiB"] if "--pool" in sys.argv else []))
        for name in ("disk", "filler"):
            cluster.run_qblock("volume", "create", name, "--size", "1GiB", "--pool", "pool")
        write_snapshot(cluster, "earlier", 1, 8)
        write_snapshot(cluster, "later", 2, 4)
        cluster.run_qblock("snapshot", "revert", "disk@earlier", "--yes")
        for name in ["earlier", "later"] if is_control else ["earlier"]:
            cluster.run_qblock("snapshot", "delete", f"disk@{name}", "--yes")
        filler, offset = open_export("filler"), 0
        for length in (MIB, BLOCK_BYTES):
            while write_range(filler, 255, length, offset):
                offset += length

        handle = open_export("disk")
        results = [write_range(handle, 3, length, index * MIB) for index, length in enumerate((4096, BLOCK_BYTES, MIB))]
        is_shared_written = not is_control and write_range(handle, 3, 2 * MIB, 4 * MIB)
        is_right = all(results) and not is_shared_written and handle.pread(MIB, 2 * MIB) == b"\3" * MIB
        if not is_control:
            is_right &= open_export("disk@later").pread(8 * MIB, 0) == b"\2" * 4 * MIB + b"\1" * 4 * MIB
        return is_right, f"overwrites of exclusive blocks were accepted={results}, is_shared_written={is_shared_written}"


run_reproduction(check_product)
