"""Starts a node and a controller with QBLOCK beside a running cluster of QBLOCK_PREVIOUS.

Expected: each refuses and names the cause, and then starts with QBLOCK_PREVIOUS again. The two executables print
different versions. The cluster is then upgraded by the steps of docs/operate.md, and a second gateway can write.
"""

import os
import subprocess

from test_cluster import TestCluster, run_main, wait_until, write_pages

PREVIOUS_BINARY, BINARY = os.environ["QBLOCK_PREVIOUS"], os.environ["QBLOCK"]


def follow_upgrade_procedure(cluster):
    cluster.wait_until_healthy()
    cluster.run_qblock("controller", "backup", f"{cluster.directory}/backup")
    for role in ("gateway", "monitor", "node", "controller"):
        cluster.stop_processes(cluster.list_names(role))
    cluster.binary = BINARY
    for role in ("controller", "node", "monitor"):
        cluster.start_processes(cluster.list_names(role))
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["up"] * 3, 90, "the nodes")
    cluster.run_qblock("volume", "unlock", "--all")
    cluster.start_processes(cluster.list_names("gateway"))
    cluster.wait_until_healthy()


def run_scenario():
    if len({subprocess.check_output([binary, "--version"]) for binary in (PREVIOUS_BINARY, BINARY)}) == 1:
        return False, "both executables print the same version"
    with TestCluster("--nodes", "3", "--quota", "64MiB", "--gateways", "2", binary=PREVIOUS_BINARY) as cluster:
        connection = cluster.open_volume()
        write_pages(connection, 0, 32, 1)
        for name in ("node-0", "controller-0"):
            cluster.stop_processes([name])
            cluster.binary = BINARY
            cluster.start_processes([name], check=False)
            if cluster.get_process_id(name) or "still runs an earlier release" not in cluster.read_log(name):
                return False, f"{name} does not refuse to start"
            cluster.binary = PREVIOUS_BINARY
            cluster.start_processes([name])
            cluster.wait_until_healthy()
        write_pages(connection, 0, 16, 2)
        connection.close()

        follow_upgrade_procedure(cluster)

        cluster.select_gateway("gateway-1")
        connection = cluster.open_volume()
        write_pages(connection, 32, 16, 3)
        result = connection.send_request("read", 0, 48)
        return result == (None, [2] * 16 + [1] * 16 + [3] * 16), f"the early starts were refused; error={result[0]}"


run_main(run_scenario)
