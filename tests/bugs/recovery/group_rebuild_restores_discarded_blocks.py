#!/usr/bin/python3
"""Blocks are discarded after a drain, and their tombstones are purged. The stopped members then return to an image
that has every write, detect the rollback, and are rebuilt, as docs/recover.md describes.

Expected (O17): EIO, and zeros after `loss accept`. That needs --zeros only if no member is intact and the drained node
may not have checked its copies. With --control, the drained node's disk is erased first.
With --erased, the members get empty disks instead of the image.
With --survivor, the drained node is down until two members have lost their disks, and the third is intact.
"""

import signal
import sys
import time

from doubtful_blocks import accept_losses, check_doubtful_blocks
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)

MEMBERS = ["node-1", "node-2", "node-3"]


def restore_members(cluster):
    cluster.kill_processes(*MEMBERS, signal_number=signal.SIGTERM)
    for name in MEMBERS:
        cluster.save_image(name, "image")
    cluster.start_processes(*MEMBERS)
    time.sleep(2)
    cluster.kill_processes(*MEMBERS)
    for name in MEMBERS:
        cluster.restore_image(name, "image")
    if "--erased" in sys.argv:
        cluster.erase_disks(*MEMBERS)
    if IS_CONTROL:
        cluster.erase_disks("node-0")
        cluster.start_processes("node-0")
    cluster.start_processes(*MEMBERS)
    time.sleep(5)


def is_ready_for_rebuild(cluster):
    is_running = all(node["state"] != "down" for node in cluster.get_status()["nodes"])
    return is_running and len(cluster.query_json("group", "rebuild")["groups"]) == 16


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 8)
        cluster.run_command("cluster", "add-node", "--quota", "64MiB")
        cluster.run_command("node", "drain", "node-0")
        if not wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 60):
            raise HarnessError("node-0 is not drained")
        if "--survivor" in sys.argv:
            cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        handle.trim(8 * MIB, 0)
        # This many tombstones start the purge at once, instead of within an hour.
        for first_index in range(128, 2048, 64):
            for index in range(first_index, first_index + 64, 2):
                handle.pwrite(b"xx", (index + 1) * BLOCK_BYTES - 1)
            handle.trim(64 * BLOCK_BYTES, first_index * BLOCK_BYTES)
        handle.shutdown()
        time.sleep(12)
        if "--erased" in sys.argv:
            wait_until(lambda: cluster.get_node("node-0")["surplus_bytes"] == 0, 45)
        if "--survivor" in sys.argv:
            cluster.erase_disks(*MEMBERS[1:])
            cluster.start_processes("node-0", *MEMBERS[1:])
        else:
            restore_members(cluster)
        if not wait_until(lambda: is_ready_for_rebuild(cluster), 60):
            raise HarnessError("a node is down, or the groups did not lose their majority")
        cluster.run_command("group", "rebuild", "--yes", "--survivor-only")
        if failure := check_doubtful_blocks(cluster, 8):
            return failure
        accept_losses(cluster, *([] if {"--erased", "--survivor"} & set(sys.argv) else ["--zeros"]))
        if block_count := sum(read_generations(cluster.open_volume("quickstart"), 8)):
            return f"{block_count} of 128 discarded blocks have their old content again"
    return None


run_scenario(run_test)
