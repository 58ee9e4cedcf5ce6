#!/usr/bin/env python3
"""Checks that nodes on full filesystems survive the first journal snapshot that exceeds its area.

Each node has a tmpfs smaller than its quota. Volumes are created while the filesystems have free
space, until the catalog slightly exceeds the snapshot area of 1 MiB. A client then writes until
ENOSPC, and further catalog changes follow. Every node must keep running, and all data must stay readable.

--control gives each node a filesystem larger than its quota. Needs root, to mount the filesystems.
"""

import argparse
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from test_cluster import TestCluster, run_main

AREA_OFFSET, AREA_BYTES = 64 << 10, 1 << 20
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()


def format_volume_name(index):
    return f"{index:06}".ljust(128, "v")


def read_snapshot_bytes(data_directory):
    """Returns the length of the longer of the two stored journal snapshots."""
    with open(f"{data_directory}/store.data", "rb") as file:
        file.seek(AREA_OFFSET)
        return max(len(file.read(AREA_BYTES).rstrip(b"\0")) for _ in range(2))


def create_volumes(cluster):
    """Creates volumes until the catalog is about 6 KiB larger than a snapshot area."""
    data_directory, volume_count = cluster.get_data_directory("node-0"), 0

    def create_batch(batch_size):
        nonlocal volume_count
        names = map(format_volume_name, range(volume_count, volume_count + batch_size))
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda name: cluster.run_qblock("volume", "create", name, "--size", "1M"), names))
        volume_count += batch_size

    samples = [(0, 0)]
    while samples[-1][1] < AREA_BYTES - (100 << 10):
        create_batch(20)
        if (snapshot_bytes := read_snapshot_bytes(data_directory)) != samples[-1][1]:
            samples.append((volume_count, snapshot_bytes))
        if volume_count > 20_000:
            raise RuntimeError(f"no journal snapshot approaches area_bytes={AREA_BYTES}: samples={samples}")
    bytes_per_volume = (samples[-1][1] - samples[1][1]) / (samples[-1][0] - samples[1][0])
    create_batch(int((AREA_BYTES + (6 << 10) - samples[-1][1]) / bytes_per_volume))
    return volume_count


def check_cluster(cluster, node_names):
    volume_count = create_volumes(cluster)
    print(
        f"volume_count={volume_count} files={[sorted(os.listdir(cluster.get_data_directory(name))) for name in node_names]}"
    )
    connection, block_count = cluster.open_volume(timeout_seconds=20), 0
    while not (error := connection.send_request("write", 16 * block_count, 16, 1)[0]):
        block_count += 1
    print(f"block_count={block_count} error={error} health={cluster.get_status()['health']}")

    def list_stopped():
        return [name for name in node_names if not cluster.get_process_id(name)]

    for index in range(400):
        cluster.run_qblock("volume", "resize", format_volume_name(index), "--size", "2M")
        if len(list_stopped()) == len(node_names):
            break
    time.sleep(3)
    stopped_names = list_stopped()
    for name in stopped_names[:1]:
        print(cluster.read_log(name).splitlines()[-1])
    for _ in range(3 if stopped_names else 0):
        cluster.start_processes(list_stopped(), check=False)
        time.sleep(3)
    try:
        read_result = connection.send_request("read", 0, 16)[0] or "ok"
    except OSError:
        read_result = "no reply in 20 s"
    states = [node["state"] for node in cluster.get_status()["nodes"]]
    return not stopped_names and read_result == "ok", (
        f"exited={stopped_names}; after three restarts: states={states} exited={list_stopped()} read={read_result}"
    )


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "60MiB", "--groups", "64000") as cluster:
        node_names, mount_points = cluster.list_names("node"), []
        try:
            cluster.stop_processes([*node_names, "monitor-0"])
            for path in map(cluster.get_data_directory, node_names):
                os.rename(path, f"{path}.old")
                os.mkdir(path)
                size = "100M" if options.control else "50M"
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
                mount_points.append(path)
                shutil.copytree(f"{path}.old", path, dirs_exist_ok=True)
            cluster.start_processes(node_names)
            cluster.wait_until_healthy()
            return check_cluster(cluster, node_names)
        finally:
            cluster.stop_processes(node_names, signal.SIGKILL)
            for path in mount_points:
                subprocess.run(["umount", "--lazy", path])


run_main(run_scenario)
