#!/usr/bin/python3
"""Only node-0 learns of a volume's deletion. It is down during `controller rebuild`, which restores the volume.

Expected (B1, B6, O16): the rebuilt catalog lists the volume, so writes that it acknowledges afterwards stay
readable when node-0 returns. With --control, node-0 is down during the deletion too. With --restart, all
processes then restart, the nodes first.
"""

import sys
import time

import nbd
from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    write_generation,
)

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 2, first_mib=8)
        handle.shutdown()
        time.sleep(2)
        cluster.kill_processes("gateway-0", "monitor-0", *(NODES if IS_CONTROL else NODES[1:]))
        result = cluster.run_command("volume", "delete", "quickstart", "--yes", "--force", check=False)
        print_progress("volume delete:", result.summary)
        time.sleep(3)
        cluster.kill_processes("node-0")
        cluster.restart_controllers_empty()
        cluster.start_processes(*NODES[1:], "gateway-0")
        print_progress(cluster.run_command("controller", "rebuild", "--yes").summary)
        if not cluster.query_json("volume", "list"):
            raise HarnessError("the rebuild has not restored the volume")
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 8)
        print_progress("8 MiB were acknowledged")
        cluster.start_processes("node-0")
        if "--restart" in sys.argv:
            time.sleep(3)
            cluster.kill_processes("gateway-0", *CONTROLLERS, *NODES)
            cluster.start_processes(*NODES, "gateway-0")
            time.sleep(8)
            cluster.start_processes(*CONTROLLERS)
        time.sleep(10)
        status = cluster.get_status()
        print_progress(status["health"], "required_bytes:", [node["required_bytes"] for node in status["nodes"]])
        try:
            if "--restart" in sys.argv:
                handle = cluster.open_volume("quickstart")
            generations = set(read_generations(handle, 10))
            failure = None if generations == {1} else f"generations={generations}"
            write_generation(handle, 2, 8)
        except nbd.Error as error:
            failure = str(error)
        time.sleep(3)
        status = cluster.get_status()
        required_bytes = [node["required_bytes"] for node in status["nodes"]]
        print_progress(status["health"], required_bytes, cluster.run_command("volume", "list").summary)
        print_progress("fsck:", cluster.run_command("fsck", check=False).summary)
        return failure and f"a listed volume is unreadable: required_bytes={required_bytes}; {failure}"


run_scenario(run_test)
