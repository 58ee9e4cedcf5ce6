"""A stopped cluster returns to one consistent backup. One stopped gateway keeps its later files, and starts later.

Expected: data written after the restore stays readable.
--node-down leaves one node stopped after the restore.
--gateway-first starts that gateway before the nodes.
--without-controllers stops the controllers before that gateway starts, and starts all processes 8 s into its first read.
"""

import os
import shutil
import signal
import subprocess
import sys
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


def check_read_waits(cluster):
    """Returns whether a read through gateway-1 outlasts a call's timeout. Then starts all processes."""
    handle, buffer, deadline = open_export("quickstart", 1), nbd.Buffer(MIB), time.monotonic() + 8
    handle.aio_pread(buffer, 0)
    while handle.aio_in_flight() and time.monotonic() < deadline:
        handle.poll(200)
    has_waited = handle.aio_in_flight() > 0
    for name in set(cluster.names) - set(cluster.processes):
        cluster.start_process(name)
    return has_waited


def check_product(_):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--gateways", 2) as cluster:
        restored_names = [name for name in cluster.names if name != "gateway-1"]
        paths = [f"{cluster.directory}/{name}" for name in restored_names]
        stop_processes(cluster)
        for path in paths:
            subprocess.run(["cp", "-a", path, f"{path}.backup"], check=True)
        start_processes(cluster, cluster.names)
        cluster.stop_process("node-1", signal.SIGTERM)
        open_export("quickstart", 1).pwrite(b"a" * MIB, 0)
        stop_processes(cluster)
        for path in paths:
            shutil.rmtree(path)
            os.rename(f"{path}.backup", path)
        cluster.run_qblock("cluster", "restore", "--new-history")
        if "--gateway-first" in sys.argv:
            for name in [*cluster.list_names("controller"), "gateway-1"]:
                cluster.start_process(name)
            # Its first attempts to reach the nodes fail in this time.
            time.sleep(2)
            for name in [*cluster.list_names("node"), "gateway-0"]:
                cluster.start_process(name)
        elif "--node-down" in sys.argv:
            for name in set(restored_names) - {"node-1"}:
                cluster.start_process(name)
        else:
            for name in restored_names:
                cluster.start_process(name)
        cluster.run_qblock("controller", "rebuild", "--yes")
        cluster.run_qblock("volume", "unlock", "--all")
        open_export("quickstart").pwrite(b"b" * MIB, 0)
        for name in cluster.list_names("controller") if "--without-controllers" in sys.argv else []:
            cluster.stop_process(name)
        if "gateway-1" not in cluster.processes:
            cluster.start_process("gateway-1")
        try:
            has_waited = "--without-controllers" in sys.argv and check_read_waits(cluster)
            # This read follows the gateway's `Hello` to at least two nodes.
            assert open_export("quickstart", 1).pread(MIB, 0) == b"b" * MIB
        except nbd.Error as error:
            return False, f"the read failed: {error}"
        retired_names = [name for name in cluster.list_names("node") if "rolled back" in cluster.read_log(name)]
        return not retired_names and not has_waited, f"retired_names={retired_names}, has_waited={has_waited}"


run_reproduction(check_product)
