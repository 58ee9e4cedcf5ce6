#!/usr/bin/python3
"""node-0 and node-1 acknowledge a write while node-2 and the controllers are down. All stop, and node-0 is restored with
its witness file. Without node-1, a guest on gateway-1 zeroes the written blocks. node-1 then returns.

Expected: the zeros wait for node-1, or the blocks still read as zeros after its return.
--control: node-0 is not restored.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from exports import open_export
from isolated_cluster import IsolatedCluster, run_reproduction

BLOCK_BYTES = 1 << 16
BLOCK_COUNT = 2
PROBE_OFFSET = 15 * BLOCK_BYTES
OBSERVATION_SECONDS = 12


def write_zeros(guest):
    guest.pwrite(b"\3" * BLOCK_BYTES, PROBE_OFFSET)
    guest.pwrite(bytes(BLOCK_BYTES * BLOCK_COUNT), 0)


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB", "--gateways", 2) as cluster:
        controllers, directory = cluster.list_names("controller"), f"{cluster.directory}/node-0"
        guest = open_export("quickstart")
        # Block 0 has a tombstone, and block 1 has no record.
        guest.pwrite(b"\1" * BLOCK_BYTES, 0)
        guest.trim(BLOCK_BYTES, 0)
        for name in ("node-2", "gateway-1"):
            cluster.stop_process(name, signal.SIGTERM)
        guest.pwrite(b"\1" * BLOCK_BYTES, PROBE_OFFSET)
        for name in controllers:
            cluster.stop_process(name)
        cluster.send_signal("node-0", signal.SIGSTOP)
        shutil.copytree(directory, f"{directory}.image", symlinks=True)
        cluster.send_signal("node-0", signal.SIGCONT)
        guest.pwrite(b"\2" * BLOCK_BYTES * BLOCK_COUNT, 0)
        for name in ("gateway-0", "node-0", "node-1"):
            cluster.send_signal(name, signal.SIGKILL)
        for name in ("gateway-0", "node-0", "node-1"):
            cluster.stop_process(name)
        if not is_control:
            shutil.rmtree(directory)
            shutil.copytree(f"{directory}.image", directory, symlinks=True)
            cluster.erase_memory("node-0")
        for name in [*controllers, "node-0", "node-2", "gateway-1"]:
            cluster.start_process(name)
        guest = open_export("quickstart", 1)
        with ThreadPoolExecutor(1) as executor:
            writes = executor.submit(write_zeros, guest)
            wait([writes], OBSERVATION_SECONDS)
            cluster.start_process("node-1")
            writes.result()
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while True:
            values = [guest.pread(BLOCK_BYTES, index * BLOCK_BYTES)[0] for index in range(BLOCK_COUNT)]
            if any(values) or time.monotonic() > deadline:
                return not any(values), f"after the acknowledged zeros, the blocks read as {values}"
            time.sleep(0.5)


run_reproduction(check_product)
