#!/usr/bin/python3
"""Sixty clones each trim their image at the same time, on a cluster that is half full. No fault.

All their tombstones need 20 MiB of the 110 MiB that each node has free.
Expected (S3, L1): no trim gets ENOSPC, and neither do another guest's new blocks.
--control sends the trims one after the other.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from pressure_support import IS_CONTROL, MIB, LocalCluster, NbdError, fill_volume, run_test

IMAGE_BYTES, CLONE_COUNT = 128 * MIB, 60


def test_trims():
    with LocalCluster("--nodes", 3, "--quota", "256MiB", "--gateways", 2) as cluster:
        fill_volume(cluster.create_volume("image", IMAGE_BYTES), end_offset=IMAGE_BYTES)
        cluster.run_command("snapshot", "create", "image@golden")
        guest, clones, write_errors, latencies = cluster.create_volume("guest", "1GiB", 1), [], [], []
        for index in range(CLONE_COUNT):
            cluster.run_command("volume", "clone", "image@golden", f"clone-{index}")
            clones.append(cluster.open_volume(f"clone-{index}"))
        start_time = time.monotonic()
        with ThreadPoolExecutor(1 if IS_CONTROL else CLONE_COUNT) as executor:
            trims = [executor.submit(clone.trim_bytes, 0, IMAGE_BYTES) for clone in clones]
            while not all(trim.done() for trim in trims) and len(latencies) < 30:
                write_time = time.monotonic()
                try:
                    guest.write_bytes(len(latencies) * MIB, os.urandom(MIB))
                except NbdError as error:
                    write_errors.append(error)
                latencies.append(time.monotonic() - write_time)
                time.sleep(0.5)
        duration = time.monotonic() - start_time
        cluster.print_nodes()
    trim_errors = [trim.exception() for trim in trims if trim.exception()]
    return not (trim_errors or write_errors), (
        f"{len(trim_errors)} of {CLONE_COUNT} trims and {len(write_errors)} writes failed in {duration:.0f} s; "
        f"the longest write took {max(latencies):.1f} s: {(write_errors + trim_errors)[:1]}"
    )


run_test(test_trims)
