#!/usr/bin/env python3
"""Checks that a node keeps running when an overwrite of allocated space gets ENOSPC.

A full copy-on-write filesystem refuses such writes. strace does the same to node-0's store.data
during one client write. Afterwards, the node must serve again without a restart.
--all-nodes injects the error on every node, and expects reads to succeed meanwhile.
--control injects no error.
"""

import argparse
import os
import subprocess
import time

from test_cluster import TestCluster, run_main, write_pages

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--all-nodes", action="store_true")
options = parser.parse_args()
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def read_from_full_nodes(connection):
    # An idle node writes to its disk within 20 s, or later on a loaded machine.
    time.sleep(25)
    connection.socket.settimeout(10)
    deadline, error = time.monotonic() + 120, None
    while not error and time.monotonic() < deadline:
        try:
            error, _ = connection.send_request("read", 0, 16)
        except OSError:
            error = "no reply"
        time.sleep(1)
    return not error, f"the read from full nodes got {error or 'its data'}"


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "64MiB") as cluster:
        connection = cluster.open_volume()
        write_pages(connection, 0, 16, 1)
        command = ["strace", "-qq", "-f", "-o", os.devnull, "-e", "trace=pwritev2"]
        for name in cluster.list_names("node") if options.all_nodes else ["node-0"]:
            command += ["-p", str(cluster.get_process_id(name))]
            command += ["-P", f"{cluster.get_data_directory(name)}/store.data"]
        command += [] if options.control else ["-e", "inject=pwritev2:error=ENOSPC"]
        with subprocess.Popen(command) as tracer:
            try:
                time.sleep(1)
                if tracer.poll():
                    raise RuntimeError(f"strace exited with {tracer.returncode}")
                if options.all_nodes:
                    return read_from_full_nodes(connection)
                write_pages(connection, 0, 16, 2)
                time.sleep(4)
            finally:
                tracer.terminate()
        if cluster.get_process_id("node-0"):
            cluster.wait_until_healthy()
            cluster.stop_processes(["node-1"])
            write_pages(connection, 16, 16, 3)
            error, values = connection.send_request("read", 0, 16)
            return not error and set(values) == {2}, f"node-0 runs; without node-1, a read got {error or set(values)}"
        return False, f"node-0 exited: {cluster.read_log('node-0').splitlines()[-1]}"


run_main(run_scenario)
