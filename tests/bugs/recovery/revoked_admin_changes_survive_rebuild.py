#!/usr/bin/python3
"""The controllers have lost their data and start before the nodes. A revoked administrator runs two commands.

Expected (A9): the revocation "survives the loss of the controllers", so neither command has an effect after the
rebuild. With --control, the controllers keep their data.
"""

import subprocess
import time

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, print_progress, run_scenario

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        directory = cluster.directory.parent / "former"
        cluster.run_command("credentials", "issue", "admin", "former", "--output", directory)
        cluster.run_command("credentials", "revoke", "admin", "former", "--yes")
        time.sleep(2)
        cluster.kill_processes(*NODES, *CONTROLLERS)
        if not IS_CONTROL:
            cluster.erase_disks(*CONTROLLERS)
        cluster.start_processes(*CONTROLLERS)
        for arguments in [["config", "set", "write_limit", "50%"], ["gateway", "remove", "gateway-0", "--yes"]]:
            command = [cluster.binary, "--cluster", directory, *arguments]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            print_progress(arguments, result.returncode, result.stdout.strip(), result.stderr.strip())
        cluster.start_processes(*NODES)
        if not IS_CONTROL:
            cluster.run_command("controller", "rebuild", "--yes")
        time.sleep(4)
        identities = cluster.query_json("credentials", "list")
        revoked_names = [identity["name"] for identity in identities if identity["state"] == "revoked"]
        write_limit = cluster.run_command("config", "get", "write_limit").stdout.strip()
        if revoked_names != ["former"] or "97" not in write_limit:
            return f"the rebuild kept a revoked admin's commands: revoked={revoked_names} write_limit={write_limit}"
    return None


run_scenario(run_test)
