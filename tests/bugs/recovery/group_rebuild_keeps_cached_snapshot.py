#!/usr/bin/python3
"""A gateway has cached a golden snapshot's blocks, and `group rebuild` then returns them to an earlier version.

Expected (B3, V4, O17): EIO after the rebuild. After `loss accept`, all gateways return one content, and no read goes back.
With --zeros, the survivor has missed a discard, and zeros that are written after the rebuild must persist.
With --control, the gateway is restarted directly after the rebuild, which empties its cache.
"""

import signal
import sys
from collections import Counter

from doubtful_blocks import accept_losses, count_readable_blocks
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

WRITES_ZEROS = "--zeros" in sys.argv


def read_export(cluster, name, gateway_index):
    handle = cluster.open_volume(name, gateway_index)
    generations = read_generations(handle, 4)
    handle.shutdown()
    print_progress(f"{name} through gateway-{gateway_index}: generations={dict(Counter(generations))}")
    return generations


def restart_gateway(cluster):
    cluster.kill_processes("gateway-1", signal_number=signal.SIGTERM)
    cluster.start_processes("gateway-1")


def check_write_zeroes(cluster):
    handle = cluster.open_volume("desktop", 1)
    handle.zero(2 * MIB, 0)
    handle.pwrite(bytes(2 * MIB), 2 * MIB)
    handle.shutdown()
    restart_gateway(cluster)
    lost_count = read_export(cluster, "desktop", 1).count(1)
    return f"zeros that were acknowledged after the rebuild are lost in {lost_count} of 64 blocks" if lost_count else None


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, "--gateways", 2) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        wait_until(lambda: not cluster.query_json("fsck")["under_replicated_count"], 10)
        cluster.kill_processes("node-2")
        if WRITES_ZEROS:
            handle.trim(4 * MIB, 0)
        else:
            write_generation(handle, 2, 4)
        cluster.run_command("snapshot", "create", "quickstart@golden")
        cluster.run_command("volume", "clone", "quickstart@golden", "desktop")
        for _ in range(4):
            read_export(cluster, "desktop", 1)
        cluster.erase_disks("node-0", "node-1")
        cluster.start_processes("node-0", "node-1", "node-2")
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
            raise HarnessError("the groups did not lose their majority")
        if not wait_until(lambda: not cluster.run_command("group", "rebuild", "--yes", check=False).returncode, 30, 2):
            raise HarnessError("`group rebuild` fails")
        handle = cluster.open_volume("desktop", 1)
        if readable_count := count_readable_blocks(handle, 4):
            return f"gateway-1 reads {readable_count} blocks of the clone before `loss accept`"
        handle.shutdown()
        accept_losses(cluster)
        cluster.wait_until_healthy()
        print_progress("rebuilt; fsck:", cluster.run_command("fsck").summary)
        if IS_CONTROL:
            restart_gateway(cluster)
        if WRITES_ZEROS:
            return check_write_zeroes(cluster)
        first = read_export(cluster, "desktop", 1)
        other = read_export(cluster, "desktop", 0)
        restart_gateway(cluster)
        last = read_export(cluster, "desktop", 1)
        counts = [sum(new < old for old, new in zip(first, later)) for later in (other, last)]
        if any(counts):
            return (
                f"after the completed rebuild, {counts[0]} of 64 blocks of the clone go back through another gateway, "
                f"and {counts[1]} through the same gateway after its restart"
            )
    return None


run_scenario(run_test)
