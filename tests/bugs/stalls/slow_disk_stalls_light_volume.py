"""One node whose syncs take seconds stalls a volume that writes 80 KiB/s.

Six volumes write 80 KiB/s each, and two others 1.3 and 2 MiB/s. A slow node may slow only the volumes that write
heavily (docs/operate.md), so no write of the six may take over 3 s: two healthy members have it. Requires strace.

--control has no delay.
"""

import contextlib
import os
import random
import sys
import threading
import time

import nbd
from disk_faults import delay_calls
from guest_requests import describe_failure, start_write
from separate_processes import KIB, MIB, Cluster, print_progress, run_scenario

VOLUME_BYTES, DURATION_SECONDS, TIMEOUT_SECONDS = 8 * MIB, 180, 3
LIGHT_VOLUME_COUNT = 6
SYNC_DELAY_MS = 1 if "--control" in sys.argv else 2000


def write_repeatedly(handle, length, interval_seconds):
    with contextlib.suppress(nbd.Error):
        while True:
            handle.pwrite(os.urandom(length), random.randrange(0, VOLUME_BYTES, length))
            time.sleep(interval_seconds)


def list_failures():
    with Cluster(group_count=32) as cluster:
        cluster.start_process("node-0", env={**os.environ, "QBLOCK_DISK_BACKEND": "thread_pool"})
        cluster.start_all_processes()
        handles = [cluster.create_volume(f"light-{index}", VOLUME_BYTES).handle for index in range(LIGHT_VOLUME_COUNT)]
        for name, length, interval_seconds in (("medium", 64 * KIB, 0.05), ("large", MIB, 0.5)):
            arguments = (cluster.create_volume(name, VOLUME_BYTES).handle, length, interval_seconds)
            threading.Thread(target=write_repeatedly, args=arguments, daemon=True).start()
        with delay_calls(cluster.processes["node-0"], "fsync,fdatasync", SYNC_DELAY_MS):
            print_progress("the disk is slow")
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline:
                cookies = [start_write(handle, random.randrange(0, VOLUME_BYTES, 4 * KIB)) for handle in handles]
                for handle, cookie in zip(handles, cookies):
                    if failure := describe_failure(handle, cookie, TIMEOUT_SECONDS):
                        return [f"a write of a light volume got {failure}"]
                time.sleep(0.05)
        return []


run_scenario(list_failures)
