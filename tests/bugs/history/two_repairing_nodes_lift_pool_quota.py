#!/usr/bin/python3
"""S13: a full pool refuses new blocks while two of three nodes repair missed writes.

node-0 was down while the pool filled, and node-1 missed one later overwrite of 6 MiB. Large packets between the nodes are
dropped, which prolongs the repair. --control: node-1 misses nothing.
"""

import itertools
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


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "128MiB") as cluster:
        cluster.run_qblock("pool", "create", "pool", "--quota", "40MiB")
        cluster.run_qblock("volume", "create", "disk", "--size", "100MiB", "--pool", "pool")
        handle, mib_count = open_export("disk"), 0
        cluster.stop_process("node-0")
        while write_mib(handle, mib_count):
            mib_count += 1
            time.sleep(2 if mib_count >= 40 else 0)
        cluster.set_link_rules(list(itertools.permutations(cluster.list_names("node"), 2)), "meta length gt 8000 drop")
        cluster.start_process("node-0")
        time.sleep(3)
        if not is_control:
            cluster.stop_process("node-1")
        assert all(write_mib(handle, index) for index in range(6))
        if not is_control:
            cluster.start_process("node-1")
        accepted_count = 0
        for _ in range(10):
            time.sleep(1)
            accepted_count += write_mib(handle, mib_count + accepted_count)
        return accepted_count == 0, f"the full pool accepted {accepted_count} of 10 writes"


run_reproduction(check_product)
