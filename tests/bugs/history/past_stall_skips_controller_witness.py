#!/usr/bin/python3
"""The controllers were paused for 1.5 s during one write. Another write with two votes follows 15 s later.

node-2 is down, and each controller file write takes 50 ms. All processes crash after the acknowledgement, node-0 is restored from an
image of its machine, and the writing gateway stays down. All controllers run during that write and during node-0's start.
Expected: no read returns the old content. --control leaves out the earlier pause.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time

import nbd
from disk_faults import delay_calls
from exports import open_export
from isolated_cluster import IsolatedCluster, run_reproduction

BLOCK_BYTES = 1 << 16
OLD, NEW = b"o" * BLOCK_BYTES, b"n" * BLOCK_BYTES


def read_block(timeout):
    handle, buffer, deadline = open_export("quickstart", 1), nbd.Buffer(BLOCK_BYTES), time.monotonic() + timeout
    cookie = handle.aio_pread(buffer, 0)
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return "no reply"
        handle.poll(200)
    return {OLD: "old", NEW: "new"}.get(bytes(buffer.to_bytearray()), "wrong")


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB", "--gateways", 2) as cluster:
        controllers, path = cluster.list_names("controller"), f"{cluster.directory}/node-0"
        guest = open_export("quickstart")
        guest.pwrite(OLD, 0)
        time.sleep(1)
        for name in ("node-2", "gateway-1"):
            cluster.stop_process(name, signal.SIGTERM)
        for _ in range(7):
            guest.pwrite(OLD, 0)
            time.sleep(1)
        for name in [] if is_control else controllers:
            cluster.send_signal(name, signal.SIGSTOP)
        end_time = time.monotonic() + 1.5
        guest.pwrite(OLD, 0)
        time.sleep(max(0, end_time - time.monotonic()))
        for name in controllers:
            cluster.send_signal(name, signal.SIGCONT)
        time.sleep(15)
        with contextlib.ExitStack() as stack:
            for name in controllers:
                stack.enter_context(delay_calls(cluster.processes[name], "pwrite64", 50))
            cluster.send_signal("node-0", signal.SIGSTOP)
            subprocess.run(["cp", "-a", path, f"{path}.image"], check=True)
            cluster.send_signal("node-0", signal.SIGCONT)
            start_time = time.monotonic()
            guest.pwrite(NEW, 0)
            for name in cluster.processes:
                cluster.send_signal(name, signal.SIGKILL)
            print(f"write_seconds={time.monotonic() - start_time:.3f}")
        for name in list(cluster.processes):
            cluster.stop_process(name)
        cluster.erase_memory("node-0")
        shutil.rmtree(path)
        os.rename(f"{path}.image", path)
        for name in controllers:
            cluster.start_process(name)
        time.sleep(4)
        for name in ("node-0", "node-2", "gateway-1"):
            cluster.start_process(name)
        first_result = read_block(15)
        for name in ("node-1", "gateway-0"):
            cluster.start_process(name)
        time.sleep(8)
        last_result = read_block(60)
        return first_result in ("new", "no reply") and last_result == "new", (
            f"read before node-1 started: {first_result}; with all processes running: {last_result}"
        )


run_reproduction(check_product)
