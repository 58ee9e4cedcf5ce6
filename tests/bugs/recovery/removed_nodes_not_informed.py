"""Two removed nodes return while the controllers are down, and running nodes that know of the removal reach them.

Default: the eight nodes with the next identifiers, as on one host, are down too; two other nodes run.
With --upgrade, QBLOCK_PREVIOUS removed the nodes, and two of the three current members run.
Expected (promise 2): the latest write, or a failure.
With --control, one of the eight nodes runs, or QBLOCK has removed the nodes.
"""

import os
import signal
import sys
import time

from doubtful_blocks import accept_losses
from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)
from outdated_gateway import check_outdated_gateway

REMOVED_NODES = ["node-0", "node-1"]
IS_UPGRADE = "--upgrade" in sys.argv


def run_test():
    binary = os.environ["QBLOCK_PREVIOUS" if IS_UPGRADE and not IS_CONTROL else "QBLOCK"]
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, "--gateways", 2, binary=binary) as cluster:
        cluster.kill_processes("monitor-0")
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        time.sleep(2)
        cluster.kill_processes("gateway-1", signal_number=signal.SIGTERM)
        cluster.kill_processes(*REMOVED_NODES)
        is_current_release = binary == os.environ["QBLOCK"]
        for names in [REMOVED_NODES] if is_current_release else [[name] for name in REMOVED_NODES]:
            cluster.run_command("node", "remove", *names, "--force")
        for _ in REMOVED_NODES:
            cluster.run_command("cluster", "add-node")
        time.sleep(2)
        cluster.run_command("group", "rebuild", "--yes")
        if is_current_release:
            accept_losses(cluster)
        cluster.wait_until_healthy()
        if IS_UPGRADE:
            handle.shutdown()
            names = [*CONTROLLERS, "node-2", "node-3", "node-4", "gateway-0"]
            cluster.kill_processes(*names, signal_number=signal.SIGTERM)
            cluster.binary = os.environ["QBLOCK"]
            cluster.start_processes(*names)
            handle = cluster.open_volume("quickstart")
            stopped_nodes = ["node-2"]
        else:
            for _ in range(8):
                cluster.run_command("cluster", "add-node")
            # The first three nodes get their identifiers in any order, so the eighth can be node-9 or node-10.
            stopped_nodes = [f"node-{index}" for index in range(2, 9 if IS_CONTROL else 11)]
        cluster.wait_until_healthy()
        write_generation(handle, 2, 4)
        print_progress("gateway-0 reads generations", set(read_generations(handle, 4)))

        cluster.kill_processes(*CONTROLLERS, *stopped_nodes)
        time.sleep(6)
        for name in [*REMOVED_NODES, "gateway-1"]:
            cluster.run_command("cluster", "start-process", name, check=False)
        time.sleep(2)
        running_nodes = [f"node-{index}" for index in range(13) if cluster.get_pid(f"node-{index}")]
        print_progress("running:", running_nodes)
        # After an upgrade they also wait for their third member, so the read alone would not show this.
        logs = [cluster.directory / name / "log" for name in REMOVED_NODES]
        if not wait_until(lambda: all("removed" in log.read_text() for log in logs), 30):
            return "a removed node has not learned of its removal"
        return check_outdated_gateway(cluster, [*CONTROLLERS, *stopped_nodes])


run_scenario(run_test)
