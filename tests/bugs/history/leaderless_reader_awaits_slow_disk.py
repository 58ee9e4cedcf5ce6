"""One member's disk reads take 0.7 s, and the controllers are down. A second gateway reads an attached volume.

Expected: reads avoid the slow member. --control keeps the controllers running.
"""

import os
import time

from disk_faults import delay_calls
from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction


def check_product(is_control):
    os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"
    cluster = IsolatedCluster("--nodes", 3, "--quota", "128MiB", "--gateways", 2)
    cluster.extra_arguments = {"gateway-1": ["--cache-size", "0"]}
    with cluster:
        writer, reader, slow_count = open_export("quickstart"), open_export("quickstart", 1), 0
        for index in range(64):
            writer.pwrite(b"a" * MIB, index * MIB)
        for name in [] if is_control else cluster.list_names("controller"):
            cluster.stop_process(name)
        time.sleep(5)
        reader.pread(4096, 0)
        with delay_calls(cluster.processes["node-1"], "pread64", 700):
            for index in range(20):
                start_time = time.monotonic()
                assert reader.pread(65536, index * MIB) == b"a" * 65536
                slow_count += time.monotonic() - start_time > 0.6
                time.sleep(0.2)
    return slow_count < 5, f"{slow_count} of 20 reads waited for the slow member"


run_reproduction(check_product)
