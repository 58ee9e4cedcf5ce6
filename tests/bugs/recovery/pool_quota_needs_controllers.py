#!/usr/bin/python3
"""A guest in a pool of 8 MiB keeps writing while the controllers are down.

Expected (S13, X11): the pool exceeds its quota for about 1.5 s, and other volumes keep their space.
With --control, the controllers run.
"""

import time

import nbd
from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, run_scenario, write_generation


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.run_command("pool", "create", "small", "--quota", "8MiB")
        cluster.run_command("volume", "create", "limited", "--size", "1G", "--pool", "small")
        limited, other = cluster.open_volume("limited"), cluster.open_volume("quickstart")
        write_generation(limited, 1, 1)
        write_generation(other, 1, 1)
        if not IS_CONTROL:
            cluster.kill_processes(*CONTROLLERS)
        for mib_count in range(1, 100):
            try:
                write_generation(limited, 1, 1, mib_count)
            except nbd.Error:
                break
            time.sleep(0.4)
        try:
            write_generation(other, 1, 4, 1)
        except nbd.Error as error:
            return f"a pool of 8 MiB stored {mib_count} MiB at 2.5 MiB/s, and another volume gets {error.errno}"
    return None


run_scenario(run_test)
