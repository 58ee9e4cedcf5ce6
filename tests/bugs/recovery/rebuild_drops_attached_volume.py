#!/usr/bin/python3
"""A volume is created and attached while the nodes are down. The controllers are then lost and rebuilt.

Expected (B1, O16): writes that are acknowledged after the rebuild stay readable, or else they are refused.
With --control, the controllers restart with their data. With --pause, the gateway is paused during the
rebuild, instead of waiting 60 s for its first write to fail.
"""

import contextlib
import signal
import sys
import time

import nbd
from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    write_generation,
)

NODES = ["node-0", "node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes(*NODES)
        result = cluster.run_command("volume", "create", "new", "--size", "8M", check=False)
        print_progress("volume create:", result.summary)
        handle = cluster.open_volume("new")
        if "--pause" in sys.argv:
            handle.aio_pwrite(b"x" * 4096, 0)
            time.sleep(3)
            cluster.send_signal("gateway-0", signal.SIGSTOP)
        else:
            with contextlib.suppress(nbd.Error):
                handle.pwrite(b"x" * 4096, 0)
        if IS_CONTROL:
            cluster.kill_processes(*CONTROLLERS)
            cluster.start_processes(*CONTROLLERS, *NODES)
        else:
            cluster.restart_controllers_empty()
            cluster.start_processes(*NODES)
            print_progress(cluster.run_command("controller", "rebuild", "--yes").summary)
        cluster.send_signal("gateway-0", signal.SIGCONT)
        cluster.wait_until_healthy()
        time.sleep(5)
        try:
            write_generation(handle, 1, 4, first_mib=1)
        except nbd.Error:
            return None if result.returncode else "`volume create` succeeded, and the rebuild has lost the volume"
        print_progress("4 MiB were acknowledged;", cluster.run_command("volume", "list").summary)
        cluster.kill_processes("gateway-0", signal_number=signal.SIGTERM)
        cluster.start_processes("gateway-0")
        try:
            generations = set(read_generations(cluster.open_volume("new"), 5)[16:])
        except nbd.Error as error:
            return f"4 MiB that were acknowledged after the rebuild are lost: {error}"
        return None if generations == {1} else f"generations={generations}"


run_scenario(run_test)
