#!/usr/bin/env python3
"""A flatten is running, with one node down, when the two other disks of some groups are lost. `group rebuild` follows.
The parent has all three copies, so it loses nothing, and after `loss accept` the clone reads correctly.

Expected (V10, B3): the flatten changes no read. --control: the flatten is killed and started again after the rebuild.
--running: the flatten is not paused during the rebuild.
"""

import signal
import sys

from doubtful_blocks import accept_losses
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

MIB_COUNT = 128


def count_wrong_blocks(cluster, name):
    handle = cluster.open_volume(name)
    wrong_count = sum(generation != 1 for generation in read_generations(handle, MIB_COUNT))
    handle.shutdown()
    print_progress(f"{name}: {wrong_count=}")
    return wrong_count


def read_loopback_bytes():
    with open("/proc/net/dev") as file:
        return next(int(line.split()[1]) for line in file if line.split()[0] == "lo:")


def run_test():
    with LocalCluster("--quota", "384MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.run_command("volume", "create", "image", "--size", f"{MIB_COUNT}M")
        write_generation(cluster.open_volume("image"), 1, MIB_COUNT)
        cluster.run_command("snapshot", "create", "image@golden")
        cluster.run_command("volume", "clone", "image@golden", "desktop")
        if not wait_until(lambda: not cluster.query_json("fsck")["under_replicated_count"], 30):
            raise HarnessError("the parent lacks copies")
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        start_bytes = read_loopback_bytes()
        flatten = cluster.spawn_command("volume", "flatten", "desktop")
        try:
            if not wait_until(lambda: read_loopback_bytes() - start_bytes > 64 * MIB, 30, 0.002):
                raise HarnessError("the flatten copies nothing")
            flatten.send_signal(signal.SIGSTOP)
            cluster.erase_disks("node-0", "node-1")
            if "--running" in sys.argv:
                flatten.send_signal(signal.SIGCONT)
            cluster.start_processes("node-0", "node-1", "node-2")
            if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
                raise HarnessError("the groups did not lose their majority")
            if not wait_until(lambda: not cluster.run_command("group", "rebuild", "--yes", check=False).returncode, 30):
                raise HarnessError("`group rebuild` fails")
            accept_losses(cluster)
            if "--running" not in sys.argv and count_wrong_blocks(cluster, "desktop"):
                raise HarnessError("the rebuild itself has changed the clone")
            if IS_CONTROL:
                flatten.kill()
                flatten = cluster.spawn_command("volume", "flatten", "desktop")
            flatten.send_signal(signal.SIGCONT)
            print_progress(flatten.communicate()[0].strip()[-200:], f"exit_code={flatten.returncode}")
        finally:
            flatten.kill()
        count_wrong_blocks(cluster, "image@golden")
        if wrong_count := count_wrong_blocks(cluster, "desktop"):
            return f"after the flatten, {wrong_count} of {MIB_COUNT * 16} blocks of the clone read as zeros"
    return None


run_scenario(run_test)
