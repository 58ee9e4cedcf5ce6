#!/usr/bin/python3
"""One node is stopped, and each file write of the controllers takes 0.3 s. The gateway's own disk is fast.

Expected: writes keep waiting for the controllers, which are their only witnesses once that gateway is down.
"""

import contextlib
import signal
import time

from disk_faults import delay_calls
from exports import open_export
from isolated_cluster import IsolatedCluster, run_reproduction

DELAY_SECONDS = 0.3
WRITE_COUNT = 16


def check_product(_):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster, contextlib.ExitStack() as stack:
        guest, fast_count = open_export("quickstart"), 0
        guest.pwrite(b"a" * 4096, 0)
        cluster.stop_process("node-2", signal.SIGTERM)
        for name in cluster.list_names("controller"):
            stack.enter_context(delay_calls(cluster.processes[name], "pwrite64", int(DELAY_SECONDS * 1000)))
        for _ in range(WRITE_COUNT):
            start_time = time.monotonic()
            guest.pwrite(b"b" * 4096, 0)
            fast_count += time.monotonic() - start_time < DELAY_SECONDS
            time.sleep(DELAY_SECONDS)
        # A few writes may continue without the controllers after a stall of 2 s.
        return fast_count < WRITE_COUNT // 2, f"{fast_count} of {WRITE_COUNT} writes did not wait for the controllers"


run_reproduction(check_product)
