#!/usr/bin/python3
"""One of four nearly empty nodes of 1 GiB gets the lowest quota that `node set-quota` accepts.

Expected (S9): it relocates the excess, its files shrink to the quota, and new blocks can be written.
With --control, the quota is 8 MiB higher.
"""

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, print_progress, run_scenario, time, write_generation


def run_test():
    with LocalCluster("--quota", "1GiB", "--nodes", 4, "--groups", 256) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 8)
        time.sleep(2)
        quota_mib = -(-cluster.get_node("node-0")["min_quota_bytes"] // MIB) + 8 * IS_CONTROL
        cluster.run_command("node", "set-quota", "node-0", f"{quota_mib}MiB")
        time.sleep(25)
        node = cluster.get_node("node-0")
        print_progress(f"quota_mib={quota_mib} file_bytes={node['file_bytes']} {node['wait_reasons']}")
        refused_count = 0
        for mib_index in range(8, 16):
            try:
                write_generation(handle, 1, 1, mib_index)
            except nbd.Error:
                refused_count += 1
        if refused_count or node["file_bytes"] > quota_mib * MIB:
            return f"{refused_count} of 8 writes fail; file_bytes={node['file_bytes']} quota_bytes={quota_mib * MIB}"
    return None


run_scenario(run_test)
