#!/usr/bin/python3
"""Nodes have cached that a golden snapshot's blocks are zeros, and `group rebuild` then restores their earlier content.

Expected (B1, B3, N3): a clone's discards that are acknowledged after the rebuild stay in effect.
With --control, the nodes are restarted directly after the rebuild, which empties that cache.
"""

import signal
import time
from collections import Counter

from doubtful_blocks import accept_losses
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    print_progress,
    run_scenario,
    wait_until,
)

NODES = frozenset(f"node-{index}" for index in range(6))
STRIPE_COUNT = 96


def write_stripes(handle, data):
    for index in range(STRIPE_COUNT):
        handle.pwrite(data, index * MIB)


def count_nonzero_blocks(handle):
    return sum(any(handle.pread(8, index * MIB)) for index in range(STRIPE_COUNT))


def trigger_purge(handle, stripe_indexes):
    """Create more tombstones than half of the slots of the stripes' members."""
    for index in stripe_indexes:
        handle.pwrite(b"t" * MIB, index * MIB)
        handle.trim(MIB, index * MIB)


def select_replica_set(cluster):
    """Return a replica set, and the stripes of `scratch` that are on the other three nodes."""
    replica_sets = [
        frozenset(cluster.query_json("block", "locate", "scratch", index * MIB // BLOCK_BYTES)["replica_set"])
        for index in range(128)
    ]
    counts = Counter(replica_sets)
    names = max(counts, key=lambda names: counts[names] * counts[NODES - names])
    if counts[NODES - names] < 16:
        raise HarnessError(f"no two frequent replica sets are disjoint: counts={counts}")
    return sorted(names), [index for index, other in enumerate(replica_sets) if other == NODES - names]


def run_test():
    with LocalCluster("--quota", "32MiB", "--nodes", 6, "--groups", 4) as cluster:
        cluster.run_command("volume", "create", "scratch", "--size", "1G")
        golden, scratch = cluster.open_volume("quickstart"), cluster.open_volume("scratch")
        write_stripes(golden, b"deleted!")
        (survivor, *lost_names), stripe_indexes = select_replica_set(cluster)
        cluster.run_command("maintenance", "hold", "--host", survivor)
        cluster.kill_processes(survivor)
        golden.trim(STRIPE_COUNT * MIB, 0)
        cluster.run_command("snapshot", "create", "quickstart@golden")
        cluster.run_command("volume", "clone", "quickstart@golden", "desktop")
        desktop = cluster.open_volume("desktop")
        write_stripes(desktop, b"guest 1.")
        desktop.trim(STRIPE_COUNT * MIB, 0)
        trigger_purge(scratch, stripe_indexes)
        time.sleep(8)

        cluster.erase_disks(*lost_names)
        cluster.start_processes(*lost_names, survivor)
        if not wait_until(lambda: cluster.query_json("group", "rebuild")["groups"], 30):
            raise HarnessError("no group has lost its majority")
        if not wait_until(lambda: not cluster.run_command("group", "rebuild", "--yes", check=False).returncode, 30, 2):
            raise HarnessError("`group rebuild` fails")
        accept_losses(cluster)
        if IS_CONTROL:
            cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
            cluster.start_processes(*NODES)
        # Excludes the gateway's own cache of the snapshot.
        desktop.shutdown()
        scratch.shutdown()
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        cluster.wait_until_healthy()

        desktop, scratch = cluster.open_volume("desktop"), cluster.open_volume("scratch")
        print_progress(f"the rebuild has restored {count_nonzero_blocks(desktop)} blocks, as documented")
        write_stripes(desktop, b"guest 2.")
        desktop.zero(STRIPE_COUNT * MIB, 0)
        print_progress(f"nonzero blocks after write-zeroes: {count_nonzero_blocks(desktop)}")
        trigger_purge(scratch, stripe_indexes)
        if block_count := wait_until(lambda: count_nonzero_blocks(desktop), 25, 2):
            return f"{block_count} blocks that were zeroed after the rebuild read as the parent's data after a purge"
    return None


run_scenario(run_test)
