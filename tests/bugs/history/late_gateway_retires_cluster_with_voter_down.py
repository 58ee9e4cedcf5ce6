#!/usr/bin/python3
"""A stopped cluster returns to one backup, and becomes healthy. A gateway that was not restored then starts
while one voter of its last writes is stopped for 15 s. All controllers run.

Expected: data written after the restore stays readable. --control leaves that node running.
"""

import os
import shutil
import signal
import subprocess
import time

import nbd
from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction


def stop_processes(cluster):
    for role in ("gateway", "node", "controller"):
        for name in cluster.list_names(role):
            if name in cluster.processes:
                cluster.stop_process(name, signal.SIGTERM)


def start_processes(cluster, names):
    for name in names:
        cluster.start_process(name)
    cluster.wait_until_healthy()


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB", "--gateways", 2) as cluster:
        restored_names = [name for name in cluster.names if name != "gateway-1"]
        paths = [f"{cluster.directory}/{name}" for name in restored_names]
        cluster.stop_process("node-2", signal.SIGTERM)
        open_export("quickstart", 1).pwrite(b"z" * MIB, 0)
        start_processes(cluster, ["node-2"])
        stop_processes(cluster)
        for path in paths:
            subprocess.run(["cp", "-a", path, f"{path}.backup"], check=True)
        for name in set(cluster.names) - {"node-1"}:
            cluster.start_process(name)
        open_export("quickstart", 1).pwrite(b"a" * MIB, 0)
        stop_processes(cluster)
        for path in paths:
            shutil.rmtree(path)
            os.rename(f"{path}.backup", path)
        cluster.run_qblock("cluster", "restore", "--new-history")
        for name in restored_names:
            cluster.start_process(name)
        cluster.run_qblock("controller", "rebuild", "--yes")
        cluster.run_qblock("volume", "unlock", "--all")
        cluster.wait_until_healthy()
        open_export("quickstart").pwrite(b"b" * MIB, 0)
        if not is_control:
            cluster.stop_process("node-2", signal.SIGTERM)
        cluster.start_process("gateway-1")
        time.sleep(15)
        if not is_control:
            cluster.start_process("node-2")
        time.sleep(10)
        retired_names = [name for name in cluster.list_names("node") if "rolled back" in cluster.read_log(name)]
        summary = f"retired_names={retired_names}, health={cluster.get_json('status')['health']}"
        print(summary, flush=True)
        try:
            is_intact = open_export("quickstart").pread(MIB, 0) == b"b" * MIB
        except nbd.Error as error:
            return False, f"{summary}; with all processes running, the read failed: {error}"
        return is_intact, summary


run_reproduction(check_product)
