"""One node is stopped, and the syncs of a gateway's system disk take 0.7 s. Expected: writes do not wait for them.

--stalled makes them take 3 s.
--controllers delays each write and sync of the controllers instead.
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
    with use_tmpfs(), IsolatedCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        cluster.stop_process("node-1", signal.SIGTERM)
        guest, slow_count = open_export("quickstart"), 0
        guest.pwrite(b"a" * 4096, 0)
        if "--without-controllers" in sys.argv:
            for name in cluster.list_names("controller"):
                cluster.stop_process(name)
        with contextlib.ExitStack() as stack:
            for name in cluster.list_names("controller" if "--controllers" in sys.argv else "gateway"):
                delay_ms = 3000 if "--stalled" in sys.argv else 700
                stack.enter_context(delay_calls(cluster.processes[name], "pwrite64,fdatasync,fsync", delay_ms))
            for _ in range(20):
                start_time = time.monotonic()
                guest.pwrite(b"a" * 4096, 0)
                slow_count += time.monotonic() - start_time > 0.6
                time.sleep(0.4)
    return slow_count == 0, f"{slow_count} of 20 writes waited for the slow disks"


run_reproduction(check_product)
