#!/usr/bin/env python3
"""Without controllers, a read waits for the first writes of a live connection that has backpressure.

All controllers are killed. A connected client queues 40 writes of 2 MiB on a detached volume; they
wait for an attachment. A second client connects to the same gateway and reads an acknowledged block.
All nodes are up, so the read must succeed at once.

--control queues 24 writes, which stay below the connection's limit of 64 MiB.
"""

import os
import signal
import time

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 20))


def test_read():
    with LocalCluster(gateway_count=1) as cluster:
        offset = 22 * 2 * MIB
        handle = cluster.open_export(0, "quickstart")
        handle.pwrite(b"\1" * 4096, offset)
        handle.shutdown()
        cluster.restart_gateway(0)
        writer = cluster.open_export(0, "quickstart")
        for index in range(3):
            cluster.send_signal(f"controller-{index}", signal.SIGKILL)
        time.sleep(4)
        for index in range(24 if IS_CONTROL else 40):
            writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\2" * 2 * MIB)), index * 2 * MIB)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            writer.poll(100)
        reader = cluster.open_export(0, "quickstart")
        start_time = time.monotonic()
        cookie = reader.aio_pread(nbd.Buffer(4096), offset)
        while not reader.aio_command_completed(cookie):
            if time.monotonic() > start_time + TIMEOUT_SECONDS:
                return True, f"the read has no reply after {TIMEOUT_SECONDS} s with all nodes up"
            reader.poll(100)
            writer.poll(0)
        duration_seconds = time.monotonic() - start_time
        return duration_seconds > 10, f"the read took {duration_seconds:.1f} s"


run_test(test_read)
