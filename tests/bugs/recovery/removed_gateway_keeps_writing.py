#!/usr/bin/python3
"""A gateway is paused and removed, and the controllers stop as soon as the command has succeeded.

Expected (A9): nodes refuse it after one heartbeat, and the revocation survives the loss of the controllers.
With --control, the controllers stop 3 s later.
"""

import signal
import subprocess
import time

from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, run_scenario, write_generation

MIB_COUNT = 24


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 16, "--groups", 256) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        cluster.send_signal("gateway-0", signal.SIGSTOP)
        cluster.run_command("gateway", "remove", "gateway-0", "--yes")
        time.sleep(3 if IS_CONTROL else 0)
        cluster.kill_processes(*CONTROLLERS)
        cluster.send_signal("gateway-0", signal.SIGCONT)
        time.sleep(15)
        uri = cluster.get_uri("quickstart")
        writers = [
            subprocess.Popen(
                ["timeout", "-s", "KILL", "8", "qemu-io", "-f", "raw", "-c", f"write {index}M 64k", uri],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for index in range(MIB_COUNT)
        ]
        if write_count := sum(writer.wait() == 0 for writer in writers):
            return f"{write_count} of {MIB_COUNT} writes succeeded 15 s after the gateway's removal"
    return None


run_scenario(run_test)
