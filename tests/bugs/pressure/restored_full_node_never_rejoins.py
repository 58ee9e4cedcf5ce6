#!/usr/bin/python3
"""A full node is restored from a cold copy, after guests have trimmed one volume and filled another.

Expected (C7, S8): it catches up, because its groups are no larger than before.
--control gives it an empty disk instead. --groups COUNT selects the group count.
"""

import shutil
import signal
import sys
import time

from pressure_support import IS_CONTROL, MIB, LocalCluster, fill_volume, run_test, wait_until

GROUP_COUNT = sys.argv[sys.argv.index("--groups") + 1] if "--groups" in sys.argv else 256


def test_rejoin():
    with LocalCluster("--nodes", 3, "--quota", "256MiB", "--groups", GROUP_COUNT) as cluster:
        first, second = (cluster.create_volume(name, "1GiB") for name in ("first", "second"))
        length = len(fill_volume(second)) * MIB
        time.sleep(1)
        data_directory, image_directory = cluster.directory / "node-0/data", cluster.directory / "image"
        cluster.kill_process("node-0", signal.SIGTERM)
        shutil.copytree(data_directory, image_directory)
        cluster.start_process("node-0")
        second.trim_bytes(0, length)
        time.sleep(3)
        print(f"trimmed {length // MIB} MiB, wrote {len(fill_volume(first, end_offset=length))} MiB")
        cluster.kill_process("node-0", signal.SIGTERM)
        shutil.rmtree(data_directory)
        if not IS_CONTROL:
            image_directory.rename(data_directory)
        cluster.start_process("node-0")
        start_time = time.monotonic()
        time.sleep(3)
        is_up = wait_until(lambda: cluster.get_node("node-0")["state"] == "up", 60)
        cluster.print_nodes()
        print(*(cluster.directory / "node-0/log").read_text().splitlines()[-2:], sep="\n")
        fsck = cluster.run_fsck()
    return is_up, (
        f"node-0 is {'up' if is_up else 'still joining'} after {time.monotonic() - start_time:.0f} s; "
        f"{fsck['under_replicated_count']} of {fsck['block_count']} blocks have two copies"
    )


run_test(test_rejoin)
