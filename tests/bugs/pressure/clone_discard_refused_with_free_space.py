#!/usr/bin/python3
"""In a healthy cluster with 24 MiB free, each of 40 clones discards its parent's 32 MiB in one request.

Expected: all discards succeed, because their tombstones take only 3.4 MiB.
--control discards the same blocks in requests of 4 MiB.
"""

import time

from pressure_support import IS_CONTROL, MIB, LocalCluster, NbdError, fill_volume, run_test

IMAGE_BYTES, FREE_BYTES, CLONE_COUNT = 32 * MIB, 24 * MIB, 40
REQUEST_BYTES = 4 * MIB if IS_CONTROL else IMAGE_BYTES


def test_discards():
    with LocalCluster("--nodes", 3, "--quota", "256MiB") as cluster:
        filler_bytes = cluster.get_status()["free_bytes"] - IMAGE_BYTES - FREE_BYTES
        fill_volume(cluster.create_volume("image", IMAGE_BYTES), end_offset=IMAGE_BYTES)
        fill_volume(cluster.create_volume("filler", "1GiB"), end_offset=filler_bytes)
        cluster.run_command("snapshot", "create", "image@base")
        for index in range(CLONE_COUNT):
            cluster.run_command("volume", "clone", "image@base", f"clone-{index}")
            clone, start_time = cluster.open_volume(f"clone-{index}"), time.monotonic()
            try:
                for offset in range(0, IMAGE_BYTES, REQUEST_BYTES):
                    clone.trim_bytes(offset, REQUEST_BYTES)
            except NbdError as error:
                print(f"after {time.monotonic() - start_time:.0f} s: {error}")
                cluster.print_nodes()
                return (
                    False,
                    f"the discard in clone-{index} gets {error.name} with {cluster.get_status()['free_bytes'] // MIB} MiB free",
                )
            clone.close()
    return True, f"the discards in {CLONE_COUNT} clones succeed"


run_test(test_discards)
