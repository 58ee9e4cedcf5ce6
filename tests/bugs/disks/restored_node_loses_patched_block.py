#!/usr/bin/env python3
"""While node-2 and the controllers are down, node-0's machine is imaged, and node-0 and node-1 acknowledge an overwrite
of a block. All processes crash, and node-0 is restored. Another gateway starts to overwrite the block's first page before node-1 starts.

Expected (B1): the other pages have the acknowledged content once node-1 is back. --control: no restore.
"""

import shutil
import signal
import sys
from concurrent.futures import ThreadPoolExecutor, wait

from test_cluster import TestCluster, run_main, write_pages

OLD_ID, NEW_ID, PATCH_ID = 1, 2, 3
TIMEOUT_SECONDS = 15


def write_patch(cluster):
    cluster.run_qblock("volume", "detach", "quickstart", "--force", check=False)
    return cluster.open_volume().send_request("write", 0, 1, PATCH_ID)[0]


def run_scenario():
    with TestCluster("--nodes", "3", "--groups", "16", "--quota", "64MiB", "--gateways", "2") as cluster:
        node_directory, image_directory = f"{cluster.directory}/node-0", f"{cluster.directory}/image"
        controller_names = cluster.list_names("controller")
        connection = cluster.open_volume()
        cluster.stop_processes(["node-2", "monitor-0", "gateway-1"])
        write_pages(connection, 0, 16, OLD_ID)
        cluster.stop_processes(controller_names, signal.SIGKILL)
        cluster.send_signal("node-0", signal.SIGSTOP)
        shutil.copytree(f"{node_directory}/data", image_directory)
        shutil.copy(f"{node_directory}/witness", f"{image_directory}.witness")
        cluster.send_signal("node-0", signal.SIGCONT)
        write_pages(connection, 0, 16, NEW_ID)
        cluster.stop_processes(["gateway-0", "node-0", "node-1"], signal.SIGKILL)
        if "--control" not in sys.argv:
            shutil.rmtree(f"{node_directory}/data")
            shutil.copytree(image_directory, f"{node_directory}/data")
            shutil.copy(f"{image_directory}.witness", f"{node_directory}/witness")
            cluster.reboot_machines(["node-0"])
        cluster.start_processes([*controller_names, "node-0", "node-2", "gateway-1"], check=False)
        cluster.select_gateway("gateway-1")
        with ThreadPoolExecutor() as executor:
            patch = executor.submit(write_patch, cluster)
            wait([patch], TIMEOUT_SECONDS)
            cluster.start_processes(["node-1"], check=False)
        error, values = cluster.open_volume().send_request("read", 0, 16)
        is_correct = not patch.result() and not error and (values[0], values[-1]) == (PATCH_ID, NEW_ID)
        return is_correct, f"patch_error={patch.result()}; after node-1's return: {error or values}"


run_main(run_scenario)
