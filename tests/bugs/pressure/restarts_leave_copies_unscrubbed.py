#!/usr/bin/python3
"""Every copy on one node is damaged, and the node is restarted five times per `scrub_interval`.

Expected (C12): the scrub verifies all required copies within the interval, so none is corrupt after
the node has run for 1.4 intervals. --control leaves the restarts out.
"""

import os
import signal
import time

from pressure_support import BLOCK_BYTES, IS_CONTROL, MIB, PAGE_BYTES, LocalCluster, run_test

INTERVAL_SECONDS, PERIOD_SECONDS, PERIOD_COUNT, DATA_MIB, MARKER = 50, 10, 7, 48, b"payload!"


def test_scrub_coverage():
    with LocalCluster("--nodes", 3, "--quota", "128MiB") as cluster:
        volume = cluster.create_volume("guest", "1GiB")
        for index in range(DATA_MIB):
            volume.write_bytes(index * MIB, MARKER * (MIB // len(MARKER)))
        volume.close()
        time.sleep(3)
        cluster.kill_process("node-0", signal.SIGTERM)
        with open(cluster.directory / "node-0/data/store.data", "r+b") as file:
            content = file.read()
            for offset in range(0, len(content), BLOCK_BYTES):
                if content.startswith(MARKER * (PAGE_BYTES // len(MARKER)), offset):
                    os.pwrite(file.fileno(), b"X", offset)
            os.fsync(file.fileno())
        cluster.run_command("config", "set", "scrub_interval", f"{INTERVAL_SECONDS}s")
        cluster.start_process("node-0")
        for _ in range(PERIOD_COUNT):
            time.sleep(PERIOD_SECONDS)
            if not IS_CONTROL:
                cluster.kill_process("node-0", signal.SIGTERM)
                cluster.start_process("node-0")
        time.sleep(3)
        assert "damaged payload" in (cluster.directory / "node-0/log").read_text(), "the scrub found no damage"
        result = cluster.run_fsck()
    return result["corrupt_count"] == 0, f"{result['corrupt_count']} of {result['block_count']} copies are still corrupt"


run_test(test_scrub_coverage)
