#!/usr/bin/env python3
"""A reader without controllers sees a dead gateway's write appear. Requires root.

--all-members lets the reader reach all three nodes.
--control lets the reader reach the controllers.
"""

import signal
import sys
import time

import nbd
from dead_write import leave_dead_writes
from local_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, enter_network_namespace, run_test


def test_reader():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "reader", "--size", "64M")
        controller_names = [] if IS_CONTROL else [f"controller-{index}" for index in range(3)]
        cluster.partition_gateway(1, [*controller_names, "node-0"])
        reader, writer = cluster.open_export(1, "reader"), cluster.open_export(0, "reader")
        # With credits, the last write sends its accepts without staging.
        for _ in range(40):
            writer.pwrite(b"\1" * BLOCK_BYTES, 0)
        cluster.partition_gateway(0, ["node-1", "node-2"])
        writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\2" * BLOCK_BYTES)), 0)
        writer.poll(300)
        cluster.stop_gateway(0, signal.SIGKILL)
        first_value = reader.pread(1, 0)
        time.sleep(8)
        second_value = reader.pread(1, 0)
        if second_value != first_value:
            return True, f"the block changed from {first_value[0]} to {second_value[0]} after its writer had died"
        return False, "both reads agree"


def test_reader_of_all_members():
    with LocalCluster() as cluster:
        reader, offsets = cluster.open_export(1, "quickstart"), range(0, 32 * MIB, MIB)

        def isolate_reader():
            cluster.partition_gateway(1, [f"controller-{index}" for index in range(3)])
            reader.pread(1, 0)

        leave_dead_writes(cluster, offsets, isolate_reader)
        first_values = [reader.pread(1, offset) for offset in offsets]
        time.sleep(8)
        changed_count = sum(reader.pread(1, offset) != value for offset, value in zip(offsets, first_values))
        return changed_count > 0, f"{changed_count} blocks changed after their writer had died"


enter_network_namespace()
run_test(test_reader_of_all_members if "--all-members" in sys.argv else test_reader)
