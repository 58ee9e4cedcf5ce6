#!/usr/bin/python3
"""A volume's only snapshot is deleted. Later, one of three nodes stops, and the volume is overwritten once.

Expected: overwrites and discards continue, because the stored data never grows.
--control leaves out the snapshot.
"""

import os
import time

from pressure_support import IS_CONTROL, MIB, LocalCluster, NbdError, fill_volume, run_test

VOLUME_BYTES = 200 * MIB


def test_overwrites():
    with LocalCluster("--nodes", 3, "--quota", "256MiB") as cluster:
        volume, payload = cluster.create_volume("guest", VOLUME_BYTES), os.urandom(MIB)
        fill_volume(volume, end_offset=VOLUME_BYTES)
        if not IS_CONTROL:
            cluster.run_command("snapshot", "create", "guest@backup")
            cluster.run_command("snapshot", "delete", "guest@backup", "--yes")
        time.sleep(5)
        cluster.kill_process("node-2")
        for offset in range(0, VOLUME_BYTES, MIB):
            try:
                volume.write_bytes(offset, payload)
            except NbdError as error:
                print(error)
                cluster.print_nodes()
                try:
                    volume.trim_bytes(offset, MIB)
                    discard_result = "succeeds"
                except NbdError as discard_error:
                    discard_result = f"gets {discard_error.name}"
                return False, f"the overwrite at {offset // MIB} MiB gets {error.name}, and a discard {discard_result}"
    return True, "all overwrites succeed"


run_test(test_overwrites)
