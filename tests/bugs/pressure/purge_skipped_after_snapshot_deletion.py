#!/usr/bin/python3
"""A snapshot is deleted after its volume has discarded more blocks than half of a node's slots.

Expected: the tombstones then hide nothing, and are purged at once.
--control deletes the snapshot before the discard.
"""

import time

from pressure_support import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, fill_volume, run_test, wait_until

VOLUME_BYTES, PURGE_TIMEOUT = 48 * MIB, 45


def test_purge():
    with LocalCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        volume = cluster.create_volume("guest", VOLUME_BYTES)
        fill_volume(volume, end_offset=VOLUME_BYTES)
        cluster.run_command("snapshot", "create", "guest@backup")
        if IS_CONTROL:
            cluster.run_command("snapshot", "delete", "guest@backup", "--yes")
        for offset in range(0, VOLUME_BYTES, MIB):
            volume.trim_bytes(offset, MIB)
        time.sleep(8)
        if not IS_CONTROL:
            cluster.run_command("snapshot", "delete", "guest@backup", "--yes")
        threshold = cluster.get_node("node-0")["capacity_bytes"] // BLOCK_BYTES // 2

        def count_tombstones():
            return VOLUME_BYTES // BLOCK_BYTES - cluster.get_node("node-0")["counters"]["drops_purged"]

        is_purged = wait_until(lambda: count_tombstones() <= threshold, PURGE_TIMEOUT)
        return is_purged, f"{count_tombstones()} tombstones that hide nothing remain, with threshold={threshold}"


run_test(test_purge)
