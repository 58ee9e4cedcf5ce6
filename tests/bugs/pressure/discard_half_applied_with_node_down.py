#!/usr/bin/python3
"""A volume's only snapshot is deleted. Later, one of three full nodes stops, and the guest discards its data.

Expected: each discard of 8 MiB succeeds, or gets ENOSPC and changes nothing. --control leaves out the snapshot.
"""

import time

from pressure_support import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, NbdError, fill_volume, run_test

REQUEST_BYTES = 8 * MIB


def test_discards():
    with LocalCluster("--nodes", 3, "--quota", "256MiB") as cluster:
        volume = cluster.create_volume("guest", "1GiB")
        stored_bytes = len(fill_volume(volume)) * MIB
        if not IS_CONTROL:
            cluster.run_command("snapshot", "create", "guest@backup")
            cluster.run_command("snapshot", "delete", "guest@backup", "--yes")
        time.sleep(5)
        cluster.kill_process("node-2")
        for offset in range(0, stored_bytes - REQUEST_BYTES, REQUEST_BYTES):
            start_time = time.monotonic()
            try:
                volume.trim_bytes(offset, REQUEST_BYTES)
            except NbdError as error:
                print(f"after {time.monotonic() - start_time:.0f} s: {error}")
                block_offsets = range(offset, offset + REQUEST_BYTES, BLOCK_BYTES)
                zero_count = sum(not any(volume.read_bytes(start, BLOCK_BYTES)) for start in block_offsets)
                verdict = f"the discard at {offset // MIB} MiB gets {error.name}, and {zero_count} of its {len(block_offsets)} blocks changed"
                return error.name == "ENOSPC" and zero_count == 0, verdict
    return True, "all discards succeed"


run_test(test_discards)
