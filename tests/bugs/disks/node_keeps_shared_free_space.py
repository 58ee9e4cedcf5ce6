#!/usr/bin/env python3
"""Checks that three nodes can use a shared filesystem that is smaller than their quotas.

node-0 alone reserves space for a large write, whose gateway is then killed. Afterwards, a smaller
write must succeed. --control omits the large write. Needs root, to mount the filesystem.
"""

import argparse
import concurrent.futures
import contextlib
import os
import shutil
import signal
import time

from shared_filesystem import mount_node_filesystem
from test_cluster import TestCluster, run_main, wait_until, write_pages

MIB = 1 << 20
PAGES_PER_MIB = 256
LARGE_WRITE_MIB, SMALL_WRITE_MIB = 32, 12
RETRY_SECONDS = 20
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()


def list_file_mib(cluster):
    paths = [f"{cluster.get_data_directory(name)}/store.data" for name in cluster.list_names("node")]
    return [os.path.getsize(path) // MIB for path in paths]


def abandon_large_write(cluster, connection, mount_path):
    cluster.stop_processes(["node-2"], signal.SIGKILL)
    cluster.send_signal("node-1", signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(connection.send_request, "write", 0, LARGE_WRITE_MIB * PAGES_PER_MIB, 2)
        # The growth can end with more free space than this, and still show the bug.
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: shutil.disk_usage(mount_path).free < 2 * MIB, 30, "the growth of node-0")
        cluster.stop_processes(["gateway-0", "node-1"], signal.SIGKILL)
    cluster.start_processes(["node-1", "node-2", "gateway-0"])


def run_scenario():
    with (
        TestCluster("--nodes", "3", "--quota", "256MiB") as cluster,
        mount_node_filesystem(cluster, "-t", "tmpfs", "-o", "size=108M", "tmpfs") as mount_path,
    ):
        cluster.run_qblock("volume", "create", "later", "--size", "64MiB")
        connection = cluster.open_volume()
        write_pages(connection, 0, 16, 1)
        if not options.control:
            abandon_large_write(cluster, connection, mount_path)
        connection, deadline = cluster.open_volume("later"), time.monotonic() + RETRY_SECONDS
        while error := connection.send_request("write", 0, SMALL_WRITE_MIB * PAGES_PER_MIB, 3)[0]:
            if time.monotonic() > deadline:
                break
        return not error, f"the smaller write got {error or 'its reply'}; file_mib={list_file_mib(cluster)}"


run_main(run_scenario)
