#!/usr/bin/python3
"""All processes start once with empty data directories, as with unmounted disks, and then with their intact ones.

Expected (docs/protocol.md): witnesses of another history are ignored, so all data is available again.
With --control, the witness files of that start are deleted.
"""

import shutil
import signal

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, run_scenario, time, write_generation

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 4)
        # The nodes register in the same order as at the installation.
        names = [*CONTROLLERS, *sorted(NODES, key=lambda name: cluster.get_node(name)["node_id"])]
        cluster.run_command("cluster", "down")
        for name in names:
            (cluster.directory / name / "data").rename(cluster.directory / name / "intact")
            cluster.start_processes(name)
            time.sleep(2)
        cluster.kill_processes(*names, signal_number=signal.SIGTERM)
        for name in names:
            shutil.rmtree(cluster.directory / name / "data")
            (cluster.directory / name / "intact").rename(cluster.directory / name / "data")
            if IS_CONTROL:
                (cluster.directory / name / "witness").unlink(missing_ok=True)
        cluster.start_processes(*names)
        time.sleep(10)
        if group_count := cluster.get_status()["unavailable_group_count"]:
            return f"{group_count} of 16 groups have lost their majority, although every disk is intact and current"
    return None


run_scenario(run_test)
