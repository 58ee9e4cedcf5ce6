#!/usr/bin/python3
"""`loss accept --zeros` gets SIGINT while it has the volume open. With --kill it gets SIGKILL.

Expected: the command fails, and the volume can be deleted without an unlock.
"""

import signal
import sys

from doubtful_blocks import rebuild_after_loss_of_two_disks
from local_cluster import HarnessError, LocalCluster, run_scenario, wait_until, write_generation

PAUSED_NAMES = ["node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 2)
        handle.shutdown()
        rebuild_after_loss_of_two_disks(cluster)
        for name in PAUSED_NAMES:
            cluster.send_signal(name, signal.SIGSTOP)
        process = cluster.spawn_command("loss", "accept", "quickstart", "--zeros", "--yes")
        if not wait_until(lambda: cluster.query_json("volume", "info", "quickstart")["claims"], 30):
            raise HarnessError("the command has not opened the volume")
        process.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGINT)
        for name in PAUSED_NAMES:
            cluster.send_signal(name, signal.SIGCONT)
        if process.wait(90) == 0:
            return "the interrupted command has succeeded"
        deletion = cluster.run_command("volume", "delete", "quickstart", "--yes", check=False)
        return f"the deletion failed: {deletion.summary}" if deletion.returncode else None


run_scenario(run_test)
