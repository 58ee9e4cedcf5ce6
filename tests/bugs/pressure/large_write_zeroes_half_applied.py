#!/usr/bin/python3
"""On a full cluster, one NBD_CMD_WRITE_ZEROES of 36 MiB starts inside a block that a snapshot shares.

Expected: success, or ENOSPC with no block changed. --control sends 30 MiB instead.
"""

import nbd

from pressure_support import BLOCK_BYTES, IS_CONTROL, MIB, PAGE_BYTES, LocalCluster, fill_volume, run_test

VOLUME_BYTES = 40 * MIB


def read_blocks(volume):
    return [volume.read_bytes(offset, BLOCK_BYTES) for offset in range(0, VOLUME_BYTES, BLOCK_BYTES)]


def test_write_zeroes():
    with LocalCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        volume, filler = cluster.create_volume("guest", VOLUME_BYTES), cluster.create_volume("filler", "1GiB")
        fill_volume(volume, end_offset=VOLUME_BYTES)
        cluster.run_command("snapshot", "create", "guest@backup")
        fill_volume(filler, request_bytes=BLOCK_BYTES)
        old_blocks = read_blocks(volume)
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://{cluster.gateway_addresses[0]}/guest")
        try:
            handle.zero((30 if IS_CONTROL else 36) * MIB, PAGE_BYTES)
            result = "success"
        except nbd.Error as error:
            result = error.errno
        changed_count = sum(old != new for old, new in zip(old_blocks, read_blocks(volume)))
    is_correct = result == "success" or (result == "ENOSPC" and changed_count == 0)
    return is_correct, f"the request ended with {result}, and {changed_count} blocks changed"


run_test(test_write_zeroes)
