#!/usr/bin/python3
"""A snapshot is taken while a guest trims a volume with one request, above a lowered quota. No fault.

The volume has an earlier, deleted snapshot, as after a backup, so the gateway divides the trim.
Expected (B5, S2): the trim succeeds, or gets ENOSPC and changes nothing.
--control takes no snapshot. Up to three clusters are tried, because the snapshot can miss the trim.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from pressure_support import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, NbdError, fill_volume, run_test

TRIM_BYTES = 64 * MIB


def fill_cluster(cluster):
    """Uses up the slots with an image, and then the rows with trims in its clones."""
    fill_volume(cluster.create_volume("image", "1GiB"), request_bytes=BLOCK_BYTES)
    cluster.run_command("snapshot", "create", "image@golden")
    for index in range(100):
        cluster.run_command("volume", "clone", "image@golden", f"clone-{index}")
        try:
            cluster.open_volume(f"clone-{index}").trim_bytes(0, 32 * MIB)
        except NbdError as error:
            return print(f"clone-{index}: {error}")
    raise RuntimeError("the trims of 100 clones have not filled the record table")


def trim_volume():
    """Returns (is_correct, verdict)."""
    with LocalCluster("--nodes", 3, "--quota", "256MiB") as cluster, ThreadPoolExecutor(1) as executor:
        writer, reader = cluster.create_volume("guest", "1GiB"), cluster.open_volume("guest")
        fill_volume(writer, end_offset=TRIM_BYTES)
        cluster.run_command("snapshot", "create", "guest@earlier")
        cluster.run_command("snapshot", "delete", "guest@earlier", "--yes")
        fill_cluster(cluster)
        for index in range(3):
            cluster.run_command("node", "set-quota", f"node-{index}", "200MiB")
        time.sleep(3)
        trim, start_time = executor.submit(writer.trim_bytes, 0, TRIM_BYTES), time.monotonic()
        while not trim.done() and any(reader.read_bytes(0, 512)):
            pass
        if not IS_CONTROL:
            cluster.run_command("snapshot", "create", "guest@backup")
        error, offsets = trim.exception(), range(0, TRIM_BYTES, BLOCK_BYTES)
        duration = time.monotonic() - start_time
        zero_count = sum(not any(reader.read_bytes(offset, 512)) for offset in offsets)
    verdict = f"{zero_count} of {len(offsets)} blocks are zeros after {duration:.2f} s: {error}"
    print(verdict)
    return (error and error.name, zero_count) in ((None, len(offsets)), ("ENOSPC", 0)), verdict


def test_trim():
    for _ in range(1 if IS_CONTROL else 3):
        if not (result := trim_volume())[0]:
            break
    return result


run_test(test_trim)
