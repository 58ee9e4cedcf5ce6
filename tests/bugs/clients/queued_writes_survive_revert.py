#!/usr/bin/env python3
"""Writes that a guest sent before a forced revert are applied after it, although the guest is dead.

The volume has a bandwidth limit, so the guest's writes wait in the gateway. The operator follows
docs/cli.md: `snapshot revert --force`, stop the old guest, `volume unlock`. No fault is injected.

--detach uses `volume detach --force`, and a guest on gateway-1 that zeroes the range and exits.
--control delays the unlock until the queue is empty.
"""

import sys
import time

from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test

WRITE_COUNT = 16
QUEUE_SECONDS = 10


def test_queued_writes():
    with LocalCluster() as cluster:
        cluster.run_qblock("snapshot", "create", "quickstart@empty")
        cluster.run_qblock("volume", "set", "quickstart", "--max-bandwidth", "4M")
        guest = cluster.start_qemu(0, "quickstart")
        for index in range(WRITE_COUNT):
            guest.check_command(f"aio_write -P 0xaa {2 * index}M 2M")
        time.sleep(0.5)
        if "--detach" in sys.argv:
            cluster.run_qblock("volume", "detach", "quickstart", "--force")
        else:
            cluster.run_qblock("snapshot", "revert", "quickstart@empty", "--yes", "--force")
        time.sleep(1)
        guest.kill_process()
        if "--detach" in sys.argv:
            writer = cluster.open_export(1, "quickstart")
            writer.zero(2 * MIB * WRITE_COUNT, 0)
            writer.shutdown()

        def count_allocated_bytes():
            extents = []
            reader = cluster.open_export(1, "quickstart")
            reader.block_status(
                2 * MIB * WRITE_COUNT, 0, lambda context, offset, entries, error: extents.extend(entries)
            )
            reader.shutdown()
            return sum(length for length, flags in zip(extents[::2], extents[1::2]) if flags == 0)

        if count_allocated_bytes():
            return True, "the volume has data before the unlock"
        if IS_CONTROL:
            time.sleep(QUEUE_SECONDS)
        result = cluster.run_qblock("volume", "unlock", "quickstart", check=False)
        print("unlock:", result.returncode, (result.stdout + result.stderr).strip())
        time.sleep(QUEUE_SECONDS)
        cluster.run_qblock("volume", "set", "quickstart", "--max-bandwidth", "0")
        reader = cluster.open_export(1, "quickstart")
        applied_count = sum(any(reader.pread(4096, 2 * MIB * index)) for index in range(WRITE_COUNT))
        return (
            applied_count > 0,
            f"{applied_count} of {WRITE_COUNT} writes from before the forced command were applied after it",
        )


run_test(test_queued_writes)
