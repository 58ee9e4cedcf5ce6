#!/usr/bin/env python3
"""A guest is killed with 16 reads of 2 MiB in flight on a volume that is limited to 256 KiB/s.

Its replacement on another gateway must be able to write, because the volume is closed. --control: no limit.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_replacement():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "set", "quickstart", "--max-bandwidth", "0" if IS_CONTROL else "256K")
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        for index in range(16):
            guest.check_command(f"aio_read -q {2 * index}M 2M")
        guest.check_command("sleep 1000")
        guest.kill_process()
        start_time = time.monotonic()
        replacement = cluster.start_qemu(1, "quickstart")
        while replacement.run_command("write -P 3 0 4k") and time.monotonic() < start_time + 40:
            time.sleep(0.5)
        seconds = time.monotonic() - start_time
        return seconds >= 40, f"the replacement's writes got EPERM for {seconds:.0f} s"


run_test(test_replacement)
