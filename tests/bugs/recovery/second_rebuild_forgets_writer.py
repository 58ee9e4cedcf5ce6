#!/usr/bin/python3
"""The controllers are rebuilt twice while a volume's writer stays connected and idle. No gateway fails.

Expected (V3): a client of another gateway gets EPERM. With --control, there is one rebuild.
"""

import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, read_generations, run_scenario, write_generation


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, "--gateways", 2) as cluster:
        writer = cluster.open_volume("quickstart")
        write_generation(writer, 1, 1)
        time.sleep(2)
        for _ in range(1 if IS_CONTROL else 2):
            cluster.restart_controllers_empty()
            cluster.run_command("controller", "rebuild", "--yes")
        time.sleep(5)
        try:
            write_generation(cluster.open_volume("quickstart", 1), 2, 1)
        except nbd.Error as error:
            if error.errno != "EPERM":
                raise
            return None
        return f"gateway-1 overwrote a connected writer's volume: generations={set(read_generations(writer, 1))}"


run_scenario(run_test)
