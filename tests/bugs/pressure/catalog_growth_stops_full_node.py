#!/usr/bin/python3
"""While a node is stopped, its filesystem fills up and the catalog outgrows the journal's snapshot area.

Expected: the node starts and serves reads, since a full filesystem is tolerated.
The group count only shortens the test: the map takes most of the area. Requires root, for a tmpfs.
--control leaves the filesystem its free space.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from pressure_support import IS_CONTROL, MIB, LocalCluster, fill_volume, run_test

BATCH_SIZE, MAX_VOLUME_COUNT = 100, 6000


def test_restart():
    with LocalCluster("--nodes", 3, "--quota", "60MiB", "--groups", 65000) as cluster:
        cluster.mount_tmpfs("node-0", 80 * MIB)
        fill_volume(cluster.create_volume("guest", "8MiB"), end_offset=8 * MIB)
        time.sleep(2)
        cluster.kill_process("node-0")
        if not IS_CONTROL:
            with (
                contextlib.suppress(OSError),
                open(cluster.directory / "node-0/data/filler", "wb", buffering=0) as filler,
            ):
                while True:
                    filler.write(bytes(MIB))

        def create_volume(index):
            return (
                cluster.run_command("volume", "create", f"{index:0128}", "--size", "100TiB", check=False).returncode
                == 0
            )

        volume_count = 0
        with ThreadPoolExecutor(8) as executor:
            while volume_count < MAX_VOLUME_COUNT:
                if not any(list(executor.map(create_volume, range(volume_count, volume_count + BATCH_SIZE)))):
                    break
                volume_count += BATCH_SIZE
        exit_count = 0
        while exit_count < 2:
            cluster.start_process("node-0", check=False)
            time.sleep(8)
            if cluster.get_pid("node-0"):
                break
            exit_count += 1
        print(*(cluster.directory / "node-0/log").read_text().splitlines()[-3:], sep="\n")
    return exit_count == 0, f"node-0 exited after {exit_count} starts, with volume_count={volume_count}"


run_test(test_restart)
