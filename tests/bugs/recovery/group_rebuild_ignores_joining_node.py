#!/usr/bin/python3
"""node-0 is down and misses new blocks. While node-3 copies them to replace it, node-1 and node-2 lose their disks.

Expected (docs/recover.md): EIO, and after `loss accept` the latest readable version on any remaining disk.
With --control, node-0's disk is erased too, which should never give a better result.
"""

import time

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)
from preconditions import PreconditionError, repeat_setup

MIB_COUNT = 96


@repeat_setup
def run_test():
    with LocalCluster("--quota", "256MiB", "--nodes", 3, "--groups", 1) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 1)
        time.sleep(2)
        cluster.kill_processes("node-0")
        write_generation(handle, 1, MIB_COUNT)
        cluster.run_command("cluster", "add-node")
        path = cluster.directory / "node-3/data/store.data"
        cluster.run_command("config", "set", "replacement_grace_period", "6s")
        marker = (0).to_bytes(6, "little") + (1).to_bytes(8, "little")

        def has_copied_blocks():
            with open(path, "rb") as file:
                file.seek(40 * MIB)
                return marker in file.read(64)

        if not wait_until(lambda: path.exists() and has_copied_blocks(), 40, 0.002):
            raise HarnessError("node-3 has not started to copy")
        cluster.erase_disks("node-1", "node-2", *(["node-0"] if IS_CONTROL else []))
        cluster.start_processes("node-0", "node-1", "node-2")
        if not wait_until(lambda: cluster.query_json("group", "rebuild")["groups"], 30):
            raise PreconditionError("the group did not lose its majority")
        time.sleep(5)
        node = cluster.get_node("node-3")
        print_progress(f"node-3: group_count={node['group_count']} surplus_bytes={node['surplus_bytes']}")
        if node["group_count"] or node["used_bytes"] < 8 * MIB:
            raise PreconditionError("the replacement has ended, or node-3 has kept no copies")
        print_progress("group rebuild:", cluster.run_command("group", "rebuild", "--yes").summary)
        if failure := check_doubtful_blocks(cluster, MIB_COUNT):
            return failure
        accept_losses(cluster)
        intact_bytes = sum(read_generations(cluster.open_volume("quickstart"), MIB_COUNT)) << 16
        print_progress(f"intact_bytes={intact_bytes}")
        if intact_bytes < node["used_bytes"]:
            return f"node-3 had {node['used_bytes']} bytes of current copies, and the rebuild kept {intact_bytes}"
    return None


run_scenario(run_test)
