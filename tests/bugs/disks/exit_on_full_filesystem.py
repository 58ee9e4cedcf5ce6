#!/usr/bin/env python3
"""Checks that a node keeps running when an overwrite of allocated space gets ENOSPC.

A full copy-on-write filesystem refuses such writes. strace does the same to node-0's store.data
during one client write. --control injects no error.
"""

import argparse
import os
import subprocess
import time

from test_cluster import TestCluster, run_main, write_pages

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "64MiB") as cluster:
        connection = cluster.open_volume()
        write_pages(connection, 0, 16, 1)
        command = ["strace", "-qq", "-f", "-p", str(cluster.get_process_id("node-0")), "-o", os.devnull]
        command += ["-P", f"{cluster.get_data_directory('node-0')}/store.data", "-e", "trace=pwritev2"]
        command += [] if options.control else ["-e", "inject=pwritev2:error=ENOSPC"]
        with subprocess.Popen(command) as tracer:
            try:
                time.sleep(1)
                if tracer.poll():
                    raise RuntimeError(f"strace exited with {tracer.returncode}")
                write_pages(connection, 0, 16, 2)
                time.sleep(4)
            finally:
                tracer.terminate()
        if cluster.get_process_id("node-0"):
            return True, "node-0 runs"
        return False, f"node-0 exited: {cluster.read_log('node-0').splitlines()[-1]}"


run_main(run_scenario)
