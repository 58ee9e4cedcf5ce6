#!/usr/bin/python3
"""A gateway is restarted under an idle QEMU guest, and the controllers are then rebuilt.

Expected (V6, V7): without --force, the volume cannot be reverted, so the guest cannot write over the result.
With --control, the controllers restart with their data. With --upgrade, QBLOCK_PREVIOUS (0.1.0) is upgraded instead.
With --upgrade --rebuild, the rebuild follows the upgrade. With --without-controllers too, the upgraded controllers never run.
"""

import os
import signal
import subprocess
import sys
import time

from local_cluster import CONTROLLERS, IS_CONTROL, HarnessError, LocalCluster, print_progress, run_scenario, wait_until

IS_UPGRADE = "--upgrade" in sys.argv
NODES = ["node-0", "node-1", "node-2"]


def read_first_byte(cluster):
    handle = cluster.open_volume("quickstart")
    value = handle.pread(1, 0)[0]
    handle.shutdown()
    return value


def run_test():
    binary = os.environ["QBLOCK_PREVIOUS"] if IS_UPGRADE else None
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, binary=binary) as cluster:
        cluster.run_command("snapshot", "create", "quickstart@first")
        host, port = cluster.get_uri("").split("/")[2].split(":")
        options = f"driver=nbd,server.type=inet,server.host={host},server.port={port},export=quickstart"
        guest = subprocess.Popen(
            ["qemu-io", "--image-opts", f"{options},reconnect-delay=130"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        print("write -P 2 0 1M", file=guest.stdin, flush=True)
        if not wait_until(lambda: read_first_byte(cluster) == 2, 20):
            raise HarnessError("the guest has not written")
        time.sleep(1)
        # Otherwise the guest's reconnection could protect the volume.
        guest.send_signal(signal.SIGSTOP)
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        if IS_UPGRADE:
            cluster.kill_processes("monitor-0", *NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
            cluster.binary = os.environ["QBLOCK"]
            cluster.start_processes(*([] if "--without-controllers" in sys.argv else CONTROLLERS), *NODES)
        cluster.start_processes("gateway-0")
        # The nodes learn of the detach with their next heartbeat.
        time.sleep(3)
        if IS_CONTROL:
            cluster.kill_processes(*CONTROLLERS)
            cluster.start_processes(*CONTROLLERS)
        elif not IS_UPGRADE or "--rebuild" in sys.argv:
            cluster.restart_controllers_empty()
            cluster.run_command("controller", "rebuild", "--yes")
        cluster.wait_until_healthy()
        time.sleep(3)
        revert = cluster.run_command("snapshot", "revert", "quickstart@first", "--yes", check=False)
        print_progress("snapshot revert:", revert.summary)
        guest.send_signal(signal.SIGCONT)
        print_progress(guest.communicate("write -P 3 0 4k\n", timeout=60)[0])
        if revert.returncode == 0:
            return f"a guest's volume was reverted without --force; after its next write, byte 0 is {read_first_byte(cluster)}"
    return None


run_scenario(run_test)
