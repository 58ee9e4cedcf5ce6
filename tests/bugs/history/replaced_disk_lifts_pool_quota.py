#!/usr/bin/python3
"""S13, X11: a full pool refuses new blocks while a node with a replaced disk catches up.

With `--missed-writes`, the node keeps its disk, and was down while the pool filled. Its partners' large packets are
dropped, which prolongs the catch-up.
"""

import glob
import os
import sys
import time

import nbd
from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction


def write_mib(handle, mib_index):
    """Returns whether the write found space."""
    try:
        handle.pwrite(b"\1" * MIB, mib_index * MIB)
    except nbd.Error as error:
        assert error.errno == "ENOSPC", error
        return False
    return True


def check_product(_):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "128MiB") as cluster:
        cluster.run_qblock("pool", "create", "pool", "--quota", "40MiB")
        cluster.run_qblock("volume", "create", "disk", "--size", "100MiB", "--pool", "pool")
        handle, mib_count = open_export("disk"), 0
        if "--missed-writes" in sys.argv:
            cluster.stop_process("node-0")
        while write_mib(handle, mib_count):
            mib_count += 1
            time.sleep(2 if mib_count >= 40 else 0)
        if "--missed-writes" not in sys.argv:
            cluster.stop_process("node-0")
            for path in glob.glob(f"{cluster.directory}/node-0/data/*"):
                os.unlink(path)
        cluster.set_link_rules([("node-1", "node-0"), ("node-2", "node-0")], "meta length gt 8000 drop")
        cluster.start_process("node-0")
        accepted_count = 0
        for _ in range(10):
            time.sleep(1)
            accepted_count += write_mib(handle, mib_count + accepted_count)
        return accepted_count == 0, f"the full pool accepted {accepted_count} of 10 writes"


run_reproduction(check_product)
