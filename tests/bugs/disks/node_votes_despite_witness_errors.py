#!/usr/bin/env python3
"""Checks that two votes certify no write while a voter can store its position neither in its file nor in a link.

node-2 is down, and strace fails those system calls of node-0's thread for them. No write may be acknowledged until that ends.
"""

import os
import subprocess
from pathlib import Path

from test_cluster import TestCluster, run_main, wait_until, write_pages

SYSTEM_CALLS = "pwrite64,linkat"


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "64MiB") as cluster:
        connection = cluster.open_volume()
        write_pages(connection, 0, 16, 1)
        cluster.wait_until_healthy()
        cluster.stop_processes(["node-2"])
        write_pages(connection, 0, 16, 1)
        threads = Path(f"/proc/{cluster.get_process_id('node-0')}/task").iterdir()
        thread = next(path for path in threads if (path / "comm").read_text() == "witness\n")
        command = ["strace", "-qq", "-p", thread.name, "-o", os.devnull]
        command += ["-e", f"trace={SYSTEM_CALLS}", "-e", f"inject={SYSTEM_CALLS}:error=EIO"]
        with subprocess.Popen(command) as tracer:
            try:
                wait_until(lambda: f"TracerPid:\t{tracer.pid}\n" in (thread / "status").read_text(), 60, "strace")
                connection.socket.settimeout(3)
                write_pages(connection, 0, 16, 2)
                return False, "a write was acknowledged that no witness of node-0 covers"
            except TimeoutError:
                wait_until(lambda: "cannot write the witness file" in cluster.read_log("node-0"), 60, "the error")
            finally:
                tracer.terminate()
        write_pages(cluster.open_volume(), 0, 16, 3)
        return True, "writes waited until node-0 could store its witness"


run_main(run_scenario)
