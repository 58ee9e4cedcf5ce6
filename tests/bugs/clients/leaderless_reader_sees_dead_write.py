#!/usr/bin/env python3
"""A reader without controllers can see a dead gateway's write appear, but never the old content after it. Requires root.

--all-members lets the reader reach all three nodes, and --control the controllers. No block may change then.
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
        values = [reader.pread(1, 0)[0]]
        time.sleep(8)
        values.append(reader.pread(1, 0)[0])
        cluster.remove_partitions()
        cluster.start_gateway(0)
        values += [handle.pread(1, 0)[0] for handle in (cluster.open_export(0, "reader"), reader)]
        is_ordered = values == sorted(values) and set(values) <= {1, 2}
        is_final = values[2] == values[3] and not (IS_CONTROL and values[0] != values[3])
        return not (is_ordered and is_final), f"{values=}"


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
