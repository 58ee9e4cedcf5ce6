#!/usr/bin/python3
"""B1, C12, O18: `fsck` repairs damaged superblocks before a restart formats the store.

On each node in turn, one superblock copy loses a sector, and then the other. `fsck` follows each fault.
The nodes then restart. --control: only the first copy is damaged.
--scrub: the scrub must repair one copy on one node, without `fsck`.
"""

import os
import signal
import sys
import time

from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction

IS_SCRUB = "--scrub" in sys.argv
SUPERBLOCK_OFFSETS = [0, 32768]
DAMAGED_SECTOR = b"\x55" * 512


def wait_for_repair(cluster, file, offset, timeout=60):
    """Awaits the scrub or repeats `fsck`, because a node skips its metadata shortly after a verification. Returns False at the timeout."""
    deadline = time.monotonic() + timeout
    while os.pread(file.fileno(), len(DAMAGED_SECTOR), offset) == DAMAGED_SECTOR:
        if time.monotonic() > deadline:
            return False
        if IS_SCRUB:
            time.sleep(0.1)
        else:
            cluster.run_qblock("fsck", check=False)
    return True


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster:
        handle = open_export("quickstart")
        handle.pwrite(b"\1" * MIB, 0)
        if IS_SCRUB:
            cluster.run_qblock("config", "set", "scrub_interval", "1s")
        time.sleep(3)
        names = cluster.list_names("node")
        for name in names[: 1 if IS_SCRUB else None]:
            for offset in SUPERBLOCK_OFFSETS[: 1 if is_control or IS_SCRUB else 2]:
                with open(f"{cluster.directory}/{name}/data/store.data", "r+b") as file:
                    os.pwrite(file.fileno(), DAMAGED_SECTOR, offset)
                    os.fsync(file.fileno())
                    if not wait_for_repair(cluster, file, offset):
                        return False, f"the superblock of {name} at {offset=} stays damaged"
        for name in names:
            cluster.stop_process(name, signal.SIGTERM)
        for name in names:
            cluster.start_process(name)
        return handle.pread(MIB, 0) == b"\1" * MIB, "the read returned data"


run_reproduction(check_product)
