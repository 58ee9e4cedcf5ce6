"""One node is stopped, and the syncs of a gateway's system disk take 0.7 s. Expected: writes do not wait for them.

--stalled makes them take 3 s, and expects only the first one to stall writes.
--without-controllers stops the controllers after the first write.
"""

import contextlib
import signal
import subprocess
import sys
import tempfile
import time

from disk_faults import delay_calls
from exports import open_export
from isolated_cluster import IsolatedCluster, run_reproduction


@contextlib.contextmanager
def use_tmpfs():
    """Moves new temporary directories to a tmpfs, so that no other test's disk load delays a sync."""
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
        tempfile.tempdir = directory
        try:
            yield
        finally:
            tempfile.tempdir = None
            subprocess.run(["umount", "--lazy", directory], check=True)


def check_product(_):
    is_stalled = "--stalled" in sys.argv
    with use_tmpfs(), IsolatedCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        cluster.stop_process("node-1", signal.SIGTERM)
        guest, slow_count = open_export("quickstart"), 0
        if "--without-controllers" in sys.argv:
            guest.pwrite(b"a" * 4096, 0)
            for name in cluster.list_names("controller"):
                cluster.stop_process(name)
        with delay_calls(cluster.processes["gateway-0"], "fdatasync", 3000 if is_stalled else 700):
            for _ in range(20):
                start_time = time.monotonic()
                guest.pwrite(b"a" * 4096, 0)
                slow_count += time.monotonic() - start_time > 0.6
                time.sleep(0.4)
            stall_count = cluster.read_log("gateway-0").count("the witness table has stalled")
    if is_stalled:
        return stall_count == 1, f"stall_count={stall_count}"
    return slow_count < 3, f"{slow_count} of 20 writes waited for the gateway's disk"


run_reproduction(check_product)
