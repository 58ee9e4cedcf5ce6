#!/usr/bin/python3
"""An import from a pipe is running, with one node down, when the two other disks are lost. `group rebuild` follows.

Expected (O13): the import fails, or its volume has the whole image.
"""

import signal
import subprocess

from doubtful_blocks import accept_losses
from local_cluster import BLOCK_BYTES, MIB, HarnessError, LocalCluster, run_scenario, wait_until

# Zeros cause no write, which would fail after the rebuild.
DATA_BYTES = 16 * MIB
IMAGE = b"x" * DATA_BYTES + bytes(176 * MIB)


def run_test():
    with LocalCluster("--quota", "256MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        command = cluster.format_command("volume", "import", "image", "-", "--size", len(IMAGE))
        process = subprocess.Popen(command, stdin=subprocess.PIPE)
        try:
            process.stdin.write(IMAGE[:-MIB])
            # A write that is in flight at the loss would end the import before its own check for losses.
            if not wait_until(lambda: cluster.query_json("fsck")["block_count"] == DATA_BYTES // BLOCK_BYTES, 60):
                raise HarnessError(f"the import has not stored DATA_BYTES={DATA_BYTES}")
            cluster.erase_disks("node-0", "node-1")
            cluster.start_processes("node-0", "node-1", "node-2")
            if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
                raise HarnessError("the groups did not lose their majority")
            if not wait_until(lambda: not cluster.run_command("group", "rebuild", "--yes", check=False).returncode, 30):
                raise HarnessError("`group rebuild` fails")
            accept_losses(cluster)
            process.communicate(IMAGE[-MIB:])
        finally:
            process.kill()
        if process.returncode == 0:
            handle = cluster.open_volume("image")
            offsets = range(0, len(IMAGE), MIB)
            if lost_count := sum(handle.pread(MIB, offset) != IMAGE[offset : offset + MIB] for offset in offsets):
                return f"the import succeeded, and {lost_count} MiB of its volume differ from the image"
    return None


run_scenario(run_test)
