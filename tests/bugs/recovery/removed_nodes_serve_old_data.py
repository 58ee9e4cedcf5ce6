#!/usr/bin/python3
"""Two removed nodes start again with their disks, while the controllers and one current member are down.

Their groups were rebuilt and written afterwards. A gateway that was stopped since before the removal then reads.
Expected (docs/guarantees.md): the read returns the latest write, or fails. With --control, the current member stays up.
With --isolated, every node that knows of the removal is down too, and with --without-gateway also the gateway that does.
"""

import sys

from doubtful_blocks import accept_losses
from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    signal,
    time,
    write_generation,
)
from outdated_gateway import check_outdated_gateway

REMOVED_NODES = ["node-0", "node-1"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, "--gateways", 2) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        time.sleep(2)
        cluster.kill_processes("gateway-1", signal_number=signal.SIGTERM)
        cluster.kill_processes(*REMOVED_NODES)
        cluster.run_command("node", "remove", *REMOVED_NODES, "--force")
        for _ in REMOVED_NODES:
            cluster.run_command("cluster", "add-node")
        time.sleep(2)
        cluster.run_command("group", "rebuild", "--yes")
        accept_losses(cluster)
        cluster.wait_until_healthy()
        write_generation(handle, 2, 4)

        cluster.kill_processes(*CONTROLLERS, *([] if IS_CONTROL else ["node-2"]))
        print_progress("gateway-0 reads generations", set(read_generations(handle, 4)))
        if "--isolated" in sys.argv and not IS_CONTROL:
            cluster.kill_processes("node-3", "node-4")
        if "--without-gateway" in sys.argv:
            cluster.kill_processes("gateway-0", "monitor-0")
        for name in [*REMOVED_NODES, "gateway-1"]:
            cluster.run_command("cluster", "start-process", name, check=False)
        time.sleep(2)
        stopped_names = [name for name in [*CONTROLLERS, "node-2", "node-3", "node-4"] if not cluster.get_pid(name)]
        return check_outdated_gateway(cluster, stopped_names)


run_scenario(run_test)
