#!/usr/bin/python3
"""node-2 misses a write. The gateway and the other nodes crash directly after its acknowledgement, before the
queued commit marks. node-1's copies are damaged, and node-0, which has the only intact ones, is still stopped.

Expected (`node remove --help`): without --force, node-0 is not removed. fsck reports the block.
With --control, node-1 stores the commit mark before the crash. --no-remove leaves out the command.
With --force, node-0 is removed, and the read must fail instead of returning other content.
With --upgrade, QBLOCK_PREVIOUS takes the write, since only earlier releases acknowledge it without a durable mark.
"""

import json
import os
import signal
import sys
import time

import nbd
from local_cluster import BLOCK_BYTES, IS_CONTROL, HarnessError, LocalCluster, print_progress, run_scenario, wait_until

BLOCK_COUNT = 16
IS_FORCED = "--force" in sys.argv
IS_UPGRADE = "--upgrade" in sys.argv


def run_test():
    binary = os.environ["QBLOCK_PREVIOUS"] if IS_UPGRADE else None
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, binary=binary) as cluster:
        handle = cluster.open_volume("quickstart")
        other_content, blocks = b"o" * BLOCK_COUNT * BLOCK_BYTES, [os.urandom(BLOCK_BYTES) for _ in range(BLOCK_COUNT)]
        handle.pwrite(other_content, len(other_content))
        time.sleep(2)
        cluster.kill_processes("node-2")
        process_ids = [cluster.get_pid(name) for name in ["gateway-0", "node-1", "node-0"]]
        handle.pwrite(b"".join(blocks), 0)
        if IS_CONTROL:
            time.sleep(1)
            handle.pwrite(other_content, len(other_content))
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        cluster.kill_processes("gateway-0", "node-0", "node-1")
        with open(cluster.directory / "node-1/data/store.data", "r+b") as file:
            file.seek(file.read().index(blocks[8]))
            file.write(bytes(16))
        if IS_UPGRADE:
            controller_names = [f"controller-{index}" for index in range(3)]
            cluster.kill_processes(*controller_names)
            cluster.binary = os.environ["QBLOCK"]
            cluster.start_processes(*controller_names)
        cluster.start_processes("node-1", "node-2", "gateway-0")
        if IS_UPGRADE:
            cluster.run_command("node", "confirm", "node-1", "node-2", "--yes")
        if not wait_until(
            lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["down", "up", "up"], 20
        ):
            raise HarnessError("the node states are not down, up, up")
        time.sleep(10)
        report = json.loads(cluster.run_command("fsck", "--json", check=False).stdout)
        if not report["below_quorum_count"] or not report["corrupt_count"]:
            return f"fsck omits the damaged block: {report}"
        print_progress(cluster.run_command("block", "locate", "quickstart", 8, check=False).summary)
        if "--no-remove" not in sys.argv:
            result = cluster.run_command("node", "remove", "node-0", *["--force"] * IS_FORCED, check=IS_FORCED)
            print_progress("node remove:", result.summary)
        cluster.run_command("cluster", "start-process", "node-0", check=False)
        time.sleep(2)
        if IS_FORCED:
            wait_until(lambda: "damaged" not in cluster.run_command("block", "locate", "quickstart", 8).summary, 30)
        try:
            block = cluster.open_volume("quickstart").pread(BLOCK_BYTES, 8 * BLOCK_BYTES)
        except nbd.Error as error:
            return None if IS_FORCED else f"the last intact copy was removed without --force: {error}"
        return None if block == blocks[8] else f"the acknowledged block reads as {bytes(block[:8])}"


run_scenario(run_test)
