#!/usr/bin/python3
"""Of seven nodes, only two members of one group keep running. The writing gateway is killed during its writes, together
with the controllers and all other nodes, which include the witnesses.

Expected (promise 3): a second gateway reads every acknowledged write of that group, and never an older one later.
--two-votes: the third member is down before the writes.
--paused: the other processes are paused instead, so that no connection is refused.
--restarted: the writing gateway restarts, and serves the reads.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import BLOCK_BYTES, CONTROLLERS, HarnessError, LocalCluster, create_block, nbd, run_scenario, wait_until

NODES = [f"node-{index}" for index in range(7)]
PAGE_BYTES = 4096
BLOCK_COUNT = 16
MIN_GENERATION = 5


def create_page(block_index, generation):
    return create_block(block_index, generation)[:PAGE_BYTES]


def write_until_error(handle, block_index, acknowledged):
    """Small writes have the longest delay before their commit marks."""
    try:
        while True:
            generation = acknowledged[block_index] + 1
            handle.pwrite(create_page(block_index, generation), block_index * BLOCK_BYTES)
            acknowledged[block_index] = generation
    except nbd.Error:
        return


def read_pages(handle):
    data = handle.pread(BLOCK_COUNT * BLOCK_BYTES, 0)
    return [bytes(data[index * BLOCK_BYTES :][:PAGE_BYTES]) for index in range(BLOCK_COUNT)]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 7, "--racks", 7, "--groups", 16, "--gateways", 2) as cluster:
        handles = [cluster.open_volume("quickstart") for _ in range(BLOCK_COUNT)]
        handles[0].pwrite(b"".join(create_block(index, 1) for index in range(BLOCK_COUNT)), 0)
        *survivors, third = cluster.query_json("block", "locate", "quickstart", 0)["replica_set"]
        if not wait_until(lambda: all(len(cluster.get_node(name)["witnesses"]) == 3 for name in survivors), 30):
            raise HarnessError(f"survivors={survivors} lack witnesses")
        if "--two-votes" in sys.argv:
            cluster.kill_processes(third)
        acknowledged = [1] * BLOCK_COUNT
        with ThreadPoolExecutor(BLOCK_COUNT) as executor:
            for block_index, handle in enumerate(handles):
                executor.submit(write_until_error, handle, block_index, acknowledged)
            has_progress = wait_until(lambda: min(acknowledged) >= MIN_GENERATION, 60)
            for name in [*CONTROLLERS, *(name for name in NODES if name not in survivors)]:
                cluster.send_signal(name, signal.SIGSTOP if "--paused" in sys.argv else signal.SIGKILL)
            cluster.kill_processes("gateway-0")
        if not has_progress:
            raise HarnessError(f"the writes have stalled: acknowledged={acknowledged}")
        if "--restarted" in sys.argv:
            cluster.start_processes("gateway-0")

        start_time = time.monotonic()
        try:
            reader = cluster.open_volume("quickstart", 0 if "--restarted" in sys.argv else 1)
            pages = read_pages(reader)
            print(f"read_seconds={time.monotonic() - start_time:.1f} acknowledged={acknowledged}")
            repeated_pages = read_pages(reader)
        except nbd.Error as error:
            return f"the read failed: {error}"
        for index, (page, generation) in enumerate(zip(pages, acknowledged)):
            if page not in (create_page(index, generation), create_page(index, generation + 1)):
                return f"block_index={index} has {page[:16].hex()} after acknowledged generation={generation}"
        for index, (page, repeated_page) in enumerate(zip(pages, repeated_pages)):
            if repeated_page not in (page, create_page(index, acknowledged[index] + 1)):
                return f"block_index={index} went back to {repeated_page[:16].hex()}"
        return None


run_scenario(run_test)
