#!/usr/bin/env python3
"""The holder of a multi-attach volume is cut off from the nodes, and its guest starts one write each second.

Another gateway reaches every process, so its write must succeed. --control: the holder is cut off from the
controllers too. Requires root.
"""

import contextlib
import threading
import time

import nbd
from local_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, enter_network_namespace, run_test, try_write


def write_periodically(handle):
    with contextlib.suppress(nbd.Error):
        for index in range(300):
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\1" * 4096)), index * BLOCK_BYTES)
            handle.poll(0)
            time.sleep(1)


def test_hand_over():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "shared", "--size", "64M", "--multi-attach")
        holder, other = (cluster.open_export(index, "shared") for index in range(2))
        holder.pwrite(b"\1" * 4096, 0)
        cluster.partition_gateway(0, None if IS_CONTROL else [f"node-{index}" for index in range(3)])
        threading.Thread(target=write_periodically, args=(holder,), daemon=True).start()
        time.sleep(1)
        start_time = time.monotonic()
        error = try_write(other, b"\2" * 4096, 60 * MIB)
        seconds = time.monotonic() - start_time
        return error is not None, f"the connected gateway's write: {error or 'success'} after {seconds:.0f} s"


enter_network_namespace()
run_test(test_hand_over)
