#!/usr/bin/python3
"""node-0 and node-1 acknowledge an overwrite, and all processes crash. node-0 is restored with its witness file, and
node-1 stays down. The writing gateway starts before the nodes. node-3, the only witness, is drained and paused.

Expected (B1, C8): node-0 does not vote, so no read returns the old content.
With --control, node-3 is killed instead of paused.
With --without-controllers, the controllers miss the overwrite.
"""

import shutil
import signal
import sys
import time

from local_cluster import (
    BLOCK_BYTES,
    CONTROLLERS,
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    create_block,
    nbd,
    parse_generation,
    run_scenario,
    wait_until,
    write_generation,
)

OLD_GENERATION, NEW_GENERATION = 1, 2
ARE_CONTROLLERS_DOWN = "--without-controllers" in sys.argv


def start_concurrently(cluster, *names):
    return [cluster.spawn_command("cluster", "start-process", name) for name in names]


def read_first_block(handle, timeout_seconds):
    """Return the generation of block 0, or None if the read has no reply within `timeout_seconds`."""
    buffer = nbd.Buffer(BLOCK_BYTES)
    cookie = handle.aio_pread(buffer, 0)
    if wait_until(lambda: handle.poll(100) and handle.aio_command_completed(cookie), timeout_seconds, 0):
        return parse_generation(buffer.to_bytearray())
    return None


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 4, "--racks", 4, "--groups", 16, "--gateways", 2) as cluster:
        cluster.kill_processes("node-2", "monitor-0", "gateway-1", signal_number=signal.SIGTERM)
        handle = cluster.open_volume("quickstart")
        write_generation(handle, OLD_GENERATION, 16)
        cluster.start_processes("node-2")
        cluster.run_command("node", "drain", "node-3")
        if not wait_until(lambda: cluster.get_node("node-3")["state"] == "drained", 120):
            raise HarnessError(f"node-3 is not drained: {cluster.get_node('node-3')}")
        cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        for _ in range(8):
            handle.pwrite(create_block(0, OLD_GENERATION), 0)
            time.sleep(1)
        time.sleep(1.5)
        if ARE_CONTROLLERS_DOWN:
            cluster.kill_processes(*CONTROLLERS)
        witness_path = cluster.directory / "node-0" / "witness"
        cluster.send_signal("node-0", signal.SIGSTOP)
        cluster.save_image("node-0", "image")
        shutil.copy(witness_path, f"{witness_path}.image")
        cluster.send_signal("node-0", signal.SIGCONT)
        handle.pwrite(create_block(0, NEW_GENERATION), 0)
        cluster.kill_processes(*[] if ARE_CONTROLLERS_DOWN else CONTROLLERS, "gateway-0", "node-0", "node-1")
        cluster.send_signal("node-3", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        cluster.restore_image("node-0", "image")
        cluster.reboot_machines("node-0")
        shutil.copy(f"{witness_path}.image", witness_path)

        for process in start_concurrently(cluster, *CONTROLLERS, "gateway-1"):
            process.communicate()
        time.sleep(3)
        cluster.start_processes("gateway-0")
        time.sleep(0 if ARE_CONTROLLERS_DOWN else 1)
        start_concurrently(cluster, "node-0", "node-2")
        if read_first_block(cluster.open_volume("quickstart", 1), 12) != OLD_GENERATION:
            return None
        cluster.send_signal("node-3", signal.SIGCONT)
        cluster.start_processes("node-1")
        generation = read_first_block(cluster.open_volume("quickstart", 1), 20)
        return f"a read returned the old content; after the start of node-1, generation={generation}"


run_scenario(run_test)
