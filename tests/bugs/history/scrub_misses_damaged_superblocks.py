#!/usr/bin/python3
"""B1, C12, O18: `fsck` and the scrub repair or report damaged superblocks before a restart formats the store.

On each node in turn, one superblock copy loses a sector, and then the other. A scrub interval and `fsck` follow each fault.
The nodes then restart. --control: only the first copy is damaged.
"""

import os
import signal
import time

import nbd
from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction

SUPERBLOCK_OFFSETS = [0, 32768]


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster:
        handle = open_export("quickstart")
        handle.pwrite(b"\1" * MIB, 0)
        cluster.run_qblock("config", "set", "scrub_interval", "1s")
        time.sleep(3)
        names = cluster.list_names("node")
        for name in names:
            for offset in SUPERBLOCK_OFFSETS[: 1 if is_control else 2]:
                with open(f"{cluster.directory}/{name}/data/store.data", "r+b") as file:
                    os.pwrite(file.fileno(), b"\x55" * 512, offset)
                    os.fsync(file.fileno())
                time.sleep(2.5)
                if cluster.run_qblock("fsck", check=False).returncode:
                    return True, "fsck reported the damage"
        for name in names:
            cluster.stop_process(name, signal.SIGTERM)
        for name in names:
            cluster.start_process(name)
        try:
            return handle.pread(MIB, 0) == b"\1" * MIB, "the read returned data"
        except nbd.Error as error:
            print(cluster.read_log("node-0")[-1500:])
            return False, f"after six clean runs of fsck and a restart, the read gets {error.errno}"


run_reproduction(check_product)
