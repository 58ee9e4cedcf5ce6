#!/usr/bin/python3
"""A member is down and misses new blocks. The other two lose their disks, while a running node has read copies.

Expected (docs/recover.md): EIO, and after `loss accept` the latest readable version on any remaining disk.
With --control, the outdated member's disk is erased too.
"""

import re
import signal
import time

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)

MIB_COUNT = 8
NODES = ["node-0", "node-1", "node-2"]


def create_read_copies(cluster):
    """Restarts the gateway first, because it offers no block again that it has in memory."""
    cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-0")
    reader = cluster.open_volume("quickstart@golden")
    for _ in range(40):
        read_generations(reader, MIB_COUNT)
        time.sleep(0.3)
    reader.shutdown()
    cached_indexes = []
    for block_index in range(0, MIB_COUNT * 16, 8):
        copies = cluster.query_json("block", "locate", "quickstart", block_index)["copies"]
        if any(copy["class"] == "cached" for copy in copies):
            cached_indexes.append(block_index)
    return cached_indexes


def run_test():
    with LocalCluster("--quota", "1GiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        handle.shutdown()
        cluster.run_command("snapshot", "create", "quickstart@golden")
        cluster.run_command("cluster", "add-node", "--rack", "readers")
        path = cluster.directory / "gateway-0/config.toml"
        path.write_text(re.sub(r'rack = ".*"', 'rack = "readers"', path.read_text()))
        cached_indexes, deadline = [], time.monotonic() + 120
        while not cached_indexes and time.monotonic() < deadline:
            cached_indexes = create_read_copies(cluster)
        if not cached_indexes:
            raise HarnessError("node-3 has no cached copy")
        lost_nodes = NODES if IS_CONTROL else NODES[1:]
        cluster.erase_disks(*lost_nodes)
        cluster.start_processes(*NODES)
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 20):
            raise HarnessError("the groups did not lose their majority")
        time.sleep(4)
        print_progress("group rebuild:", cluster.run_command("group", "rebuild", "--yes").summary)
        if failure := check_doubtful_blocks(cluster, MIB_COUNT):
            return failure
        accept_losses(cluster)
        generations = read_generations(cluster.open_volume("quickstart"), MIB_COUNT)
        if zero_count := sum(generations[index] == 0 for index in cached_indexes):
            cached_bytes = cluster.get_node("node-3")["cached_bytes"]
            return (
                f"{zero_count} of {len(cached_indexes)} sampled blocks with a read copy of their latest version "
                f"read as zeros; node-3 has cached_bytes={cached_bytes}"
            )
    return None


run_scenario(run_test)
