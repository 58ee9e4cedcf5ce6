#!/usr/bin/python3
"""C12, O18: after the scrub, or `fsck` with `--fsck`, no restart finds damaged metadata.

node-0 loses a sector of tombstone rows, node-1 one of cached payload rows, and node-2 one of the journal's snapshot.
"""

import os
import signal
import sys
import time

from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction

# A page has 24 rows. The first 128 rows are the parent's payloads, and the next 128 the clone's tombstones.
DAMAGED_SECTORS = {
    "node-0": ("store.table", [8 * 4096]),
    "node-1": ("store.table", [3 * 4096]),
    "node-2": ("store.data", [65536, 65536 + 2 * MIB]),
}


def write_metadata(cluster):
    cluster.run_qblock("volume", "create", "parent", "--size", "8MiB")
    parent = open_export("parent")
    parent.pwrite(b"\1" * 8 * MIB, 0)
    cluster.run_qblock("snapshot", "create", "parent@base")
    cluster.run_qblock("volume", "clone", "parent@base", "clone")
    clone = open_export("clone")
    clone.trim(8 * MIB, 0)
    # These changes exceed the journal's share of the log, so that each node writes a snapshot of it.
    for index in range(90):
        cluster.run_qblock("snapshot", "create", f"quickstart@{index:0128}")
    # These writes exceed the log's size, so that compaction moves the rows to the table.
    for _ in range(500):
        parent.pwrite(b"\2" * 49152, 0)
    parent.shutdown()
    clone.shutdown()


def wait_for_scrub_repairs(cluster, timeout=60):
    """The restart decides the verdict, also after a timeout."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and not all(" damaged " in cluster.read_log(name) for name in DAMAGED_SECTORS):
        time.sleep(0.2)


def list_damaged_nodes(cluster):
    return [name for name in DAMAGED_SECTORS if "metadata is damaged" in cluster.read_log(name)]


def check_product(_):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster:
        write_metadata(cluster)
        for name, (file_name, offsets) in DAMAGED_SECTORS.items():
            with open(f"{cluster.directory}/{name}/data/{file_name}", "r+b") as file:
                for offset in offsets:
                    os.pwrite(file.fileno(), b"\x55" * 512, offset)
                os.fsync(file.fileno())
        if "--fsck" in sys.argv:
            cluster.run_qblock("fsck", check=False)
        else:
            cluster.run_qblock("config", "set", "scrub_interval", "2s")
            wait_for_scrub_repairs(cluster)
        for name in DAMAGED_SECTORS:
            cluster.stop_process(name, signal.SIGTERM)
        for name in DAMAGED_SECTORS:
            cluster.start_process(name)
        try:
            cluster.wait_until_healthy()
        except RuntimeError:
            if not list_damaged_nodes(cluster):
                raise
        damaged_nodes = list_damaged_nodes(cluster)
        return not damaged_nodes, f"after a restart: {damaged_nodes=}"


run_reproduction(check_product)
