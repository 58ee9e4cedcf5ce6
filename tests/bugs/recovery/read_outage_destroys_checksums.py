"""Every read of the nodes' files fails with EIO for OUTAGE_SECONDS, while a guest reads and writes elsewhere.

No stored byte is damaged. Default: all three nodes, as with a shared storage path.
--idle: the guest only reads. --table: only the reads of store.table fail.
Expected (promise 3): every acknowledged block is readable after the outage. --control injects no error.
"""

import os
import signal
import subprocess
import sys
import time

import nbd
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    create_block,
    print_progress,
    run_scenario,
    wait_until,
    write_generation,
)

MIB_COUNT, OUTAGE_SECONDS = 16, 25
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"
NODES = ["node-0", "node-1", "node-2"]
FILE_NAMES = ["store.table"] if "--table" in sys.argv else ["store.data", "store.table"]


def count_results(cluster, timeout_seconds):
    handle = cluster.open_volume("quickstart")
    buffers = [nbd.Buffer(BLOCK_BYTES) for _ in range(16 * MIB_COUNT)]
    cookies = [handle.aio_pread(buffer, index * BLOCK_BYTES) for index, buffer in enumerate(buffers)]
    wait_until(lambda: not handle.aio_in_flight() or handle.poll(100) is None, timeout_seconds, 0)
    counts = {}
    for index, (cookie, buffer) in enumerate(zip(cookies, buffers)):
        try:
            result = "no reply"
            if handle.aio_command_completed(cookie):
                result = "intact" if buffer.to_bytearray() == create_block(index, 1) else "wrong"
        except nbd.Error:
            result = "EIO"
        counts[result] = counts.get(result, 0) + 1
    return counts


def run_test():
    with LocalCluster("--quota", "128MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("monitor-0")
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        # Further writes move the first rows from the log to the record table.
        for _ in range(4):
            write_generation(handle, 1, MIB_COUNT, MIB_COUNT)
        for _ in range(1500):
            handle.pwrite(os.urandom(4096), 64 * MIB)
        time.sleep(2)
        # A planned restart empties the cache of the record table.
        cluster.kill_processes(*NODES, signal_number=signal.SIGTERM)
        cluster.start_processes(*NODES)
        cluster.wait_until_healthy()
        tracers = []
        try:
            for name in NODES:
                command = [
                    "strace",
                    "-qq",
                    "-f",
                    "-p",
                    str(cluster.get_pid(name)),
                    "-o",
                    "/dev/null",
                    "-e",
                    "trace=pread64",
                ]
                for file_name in FILE_NAMES:
                    command += ["-P", cluster.directory / name / "data" / file_name]
                tracers.append(subprocess.Popen(command + ([] if IS_CONTROL else ["-e", "inject=pread64:error=EIO"])))
            time.sleep(0.5)
            if any(tracer.poll() is not None for tracer in tracers):
                raise HarnessError("strace has exited")
            reader = cluster.open_volume("quickstart")
            for index in range(MIB_COUNT):
                reader.aio_pread(nbd.Buffer(MIB), index * MIB)
            deadline = time.monotonic() + OUTAGE_SECONDS
            while time.monotonic() < deadline:
                if "--idle" not in sys.argv and handle.aio_in_flight() < 8:
                    handle.aio_pwrite(os.urandom(16384), 128 * MIB + BLOCK_BYTES * (time.monotonic_ns() % 31))
                if handle.aio_in_flight() >= 8:
                    handle.poll(1)
                else:
                    time.sleep(0.001)
                reader.poll(0)
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        time.sleep(3)
        cluster.kill_processes("gateway-0", *NODES, signal_number=signal.SIGTERM)
        cluster.start_processes(*NODES, "gateway-0")
        counts = count_results(cluster, 25)
        if set(counts) == {"intact"}:
            return None
        print_progress("fsck:", cluster.run_command("fsck", "--json", check=False).summary)
        return f"after the outage and a restart, the blocks are {dict(sorted(counts.items()))}"


run_scenario(run_test)
