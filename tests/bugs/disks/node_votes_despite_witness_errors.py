#!/usr/bin/env python3
"""Checks that a node does not vote while it can store its witness neither in the file nor in a link.

node-2 is down, and strace fails those system calls of node-0. No write may be acknowledged until that ends.
"""

import os
import subprocess

from test_cluster import TestCluster, run_main, wait_until, write_pages

SYSTEM_CALLS = "pwrite64,linkat"


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "64MiB") as cluster:
        connection = cluster.open_volume()
        write_pages(connection, 0, 16, 1)
        cluster.wait_until_healthy()
        cluster.stop_processes(["node-2"])
        write_pages(connection, 0, 16, 1)
        command = ["strace", "-qq", "-f", "-p", str(cluster.get_process_id("node-0")), "-o", os.devnull]
        command += ["-e", f"trace={SYSTEM_CALLS}", "-e", f"inject={SYSTEM_CALLS}:error=EIO"]
        with subprocess.Popen(command) as tracer:
            try:
                wait_until(lambda: "cannot write the witness file" in cluster.read_log("node-0"), 60, "the first error")
                connection.socket.settimeout(3)
                write_pages(connection, 0, 16, 2)
                return False, "a write was acknowledged that no witness of node-0 covers"
            except TimeoutError:
                pass
            finally:
                tracer.terminate()
        write_pages(cluster.open_volume(), 0, 16, 3)
        return True, "writes waited until node-0 could store its witness"


run_main(run_scenario)
