#!/usr/bin/env python3
"""Checks that nodes whose files were moved to btrfs accept overwrites once it is full.

The flag that disables copy-on-write has no effect on a file that already has data.
--control mounts the filesystem with nodatacow.
Needs root, loop devices and btrfs-progs.
"""

import argparse
import subprocess

from shared_filesystem import mount_node_filesystem
from test_cluster import TestCluster, run_main, write_pages

BLOCK_COUNT = 128
REFUSAL_MESSAGE = "too full for an overwrite"
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "48MiB") as cluster:
        image_path = f"{cluster.directory}/nodes.img"
        subprocess.run(["truncate", "--size", "400M", image_path], check=True)
        subprocess.run(["mkfs.btrfs", "-q", image_path], check=True, stdout=subprocess.DEVNULL)
        mount_options = "loop,nodatacow" if options.control else "loop"
        with mount_node_filesystem(cluster, "-o", mount_options, image_path) as mount_path:
            connection = cluster.open_volume(timeout_seconds=30)
            write_pages(connection, 0, 16 * BLOCK_COUNT, 1)
            for write_id in range(2, 7):
                # The sync frees the extents that the previous overwrites have replaced.
                script = "sync -f .; cat /dev/zero >> other; sync -f ."
                subprocess.run(script, shell=True, cwd=mount_path, stderr=subprocess.DEVNULL)
                try:
                    for block_index in range(0, BLOCK_COUNT, 16):
                        write_pages(connection, 16 * block_index, 256, write_id)
                except (OSError, RuntimeError) as error:
                    names = [name for name in cluster.list_names("node") if REFUSAL_MESSAGE in cluster.read_log(name)]
                    if not names:
                        raise
                    return False, f"btrfs refused the overwrites of {names}, and the client got {error!r}"
            return True, "every overwrite succeeded"


run_main(run_scenario)
