#!/usr/bin/env python3
"""Checks that one transient read error does not make an intact copy unusable for good.

node-2 is down, so node-0 and node-1 acknowledge writes. node-0's disk is replaced, and both nodes
start. During their catch-up, strace fails the first pread64 of each of node-1's threads with EIO,
without touching its files. After the errors have ended and node-1 has restarted, every block must
be readable. --control injects no error.

With --crash, node-0 and the gateway get SIGKILL directly after one acknowledged overwrite, so that
node-1 lacks its commit mark.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time

from nbd_client import encode_pages
from test_cluster import TestCluster, run_main, write_pages

OLD_ID, WRITE_ID = 1, 2
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--crash", action="store_true")
options = parser.parse_args()
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def start_with_read_errors(cluster, data_path):
    """Starts node-0 and node-2, and returns the number of errors injected into node-1 in 8 s."""
    trace_path = f"{cluster.directory}/trace"
    command = ["strace", "-qq", "-f", "-p", str(cluster.get_process_id("node-1")), "-o", trace_path]
    command += ["-P", data_path, "-e", "trace=pread64"]
    command += [] if options.control else ["-e", "inject=pread64:error=EIO:when=1"]
    with subprocess.Popen(command) as tracer:
        try:
            time.sleep(1)
            if tracer.poll() is not None:
                raise RuntimeError(f"strace exited with {tracer.returncode}")
            cluster.start_processes(["node-0", "node-2"])
            time.sleep(8)
        finally:
            tracer.terminate()
    with open(trace_path) as file:
        return file.read().count("(INJECTED)")


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "128MiB") as cluster:
        data_path = f"{cluster.get_data_directory('node-1')}/store.data"
        connection, block_count = cluster.open_volume(), 1 if options.crash else 400
        write_pages(connection, 0, 16, OLD_ID)
        time.sleep(2)
        cluster.stop_processes(["node-2"])
        for block_index in range(block_count):
            write_pages(connection, 16 * block_index, 16, WRITE_ID)
        if options.crash:
            cluster.stop_processes(["gateway-0", "node-0"], signal.SIGKILL)
            cluster.start_processes(["gateway-0"])
        time.sleep(3)
        cluster.stop_processes(["node-0"])
        shutil.rmtree(cluster.get_data_directory("node-0"))
        error_count = start_with_read_errors(cluster, data_path)
        cluster.run_qblock("config", "set", "scrub_interval", "2s")
        cluster.stop_processes(["node-1"])
        cluster.start_processes(["node-1"])
        time.sleep(8)
        fsck = json.loads(cluster.run_qblock("fsck", "--json", check=False))
        connection = cluster.open_volume()
        summary = f"injected errors={error_count}; fsck below_quorum_count={fsck['below_quorum_count']}"
        for block_index in range(block_count):
            error, values = connection.send_request("read", 16 * block_index, 16)
            if values != 16 * [WRITE_ID]:
                with open(data_path, "rb") as file:
                    is_intact = encode_pages(16 * block_index, 16, WRITE_ID) in file.read()
                return (
                    False,
                    f"block_index={block_index} got {error or f'write_id={values[0]} instead of {WRITE_ID}'}; intact on node-1's disk: {is_intact}; {summary}",
                )
        return True, f"every block is readable; {summary}"


run_main(run_scenario)
