"""The nodes and controllers of QBLOCK_PREVIOUS are killed, and their filesystem has no free byte at the upgrade.

Expected: every acknowledged page is readable, overwrites succeed, and deleting the volume works.
"""

import contextlib
import os
import shutil
import signal

from shared_filesystem import mount_node_filesystem
from test_cluster import TestCluster, run_main, write_pages

PAGES_PER_MIB = 256


def fill_filesystem(mount_path):
    with open(f"{mount_path}/filler", "wb", buffering=0) as file, contextlib.suppress(OSError):
        while file.write(bytes(1 << 16)):
            pass
    if free_bytes := shutil.disk_usage(mount_path).free:
        raise RuntimeError(f"the filesystem has {free_bytes=}")


def list_wrong_mib_indexes(connection, write_ids):
    results = (connection.send_request("read", index * PAGES_PER_MIB, PAGES_PER_MIB) for index in range(len(write_ids)))
    return [index for index, result in enumerate(results) if result != (None, [write_ids[index]] * PAGES_PER_MIB)]


def run_scenario():
    with (
        TestCluster("--nodes", "3", "--quota", "256MiB", binary=os.environ["QBLOCK_PREVIOUS"]) as cluster,
        mount_node_filesystem(cluster, "-t", "tmpfs", "-o", "size=200M", "tmpfs") as mount_path,
    ):
        controller_names = cluster.list_names("controller")
        cluster.stop_processes(controller_names)
        for name in controller_names:
            path = cluster.get_data_directory(name)
            os.symlink(shutil.move(path, f"{mount_path}/{name}"), path)
        cluster.start_processes(controller_names)
        cluster.wait_until_healthy()
        connection, write_ids = cluster.open_volume(), []
        while not connection.send_request("write", len(write_ids) * PAGES_PER_MIB, PAGES_PER_MIB, 1)[0]:
            write_ids.append(1)
        cluster.stop_processes(cluster.list_names(), signal.SIGKILL)
        fill_filesystem(mount_path)

        cluster.binary = os.environ["QBLOCK"]
        cluster.run_qblock("cluster", "up", "--detach")

        connection = cluster.open_volume()
        for index in range(0, len(write_ids), 2):
            write_pages(connection, index * PAGES_PER_MIB, PAGES_PER_MIB, 2)
            write_ids[index] = 2
        cluster.stop_processes(cluster.list_names(), signal.SIGKILL)
        cluster.run_qblock("cluster", "up", "--detach")
        wrong_indexes = list_wrong_mib_indexes(cluster.open_volume(), write_ids)
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        return len(write_ids) > 8 and not wrong_indexes, f"mib_count={len(write_ids)} {wrong_indexes=}"


run_main(run_scenario)
