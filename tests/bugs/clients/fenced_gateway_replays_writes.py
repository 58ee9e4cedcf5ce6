#!/usr/bin/env python3
"""A fenced gateway attaches again and applies a killed guest's writes over newer acknowledged data.

gateway-0 is partitioned while its guest has writes in flight. The guest is killed and started on
gateway-1 (docs/recover.md, "A hypervisor is lost"), which fences gateway-0, overwrites the same
pages and shuts down. Then the partition ends. Requires root, for a network namespace and nftables.

--control kills gateway-0 before the partition ends.
--partition-seconds COUNT sets the minimum duration of the partition.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, KIB, MIB, LocalCluster, enter_network_namespace, run_test

OFFSETS = [stripe * MIB + page * 4 * KIB for stripe in range(1, 5) for page in range(4)]
PARTITION_SECONDS = int(sys.argv[sys.argv.index("--partition-seconds") + 1]) if "--partition-seconds" in sys.argv else 0


def test_fenced_writes():
    with LocalCluster() as cluster:
        old_guest = cluster.start_qemu(0, "quickstart")
        old_guest.check_command("write -P 1 0 4k")
        cluster.partition_gateway(0)
        partition_end_time = time.monotonic() + PARTITION_SECONDS
        for offset in OFFSETS:
            old_guest.check_command(f"aio_write -P 0xaa {offset} 4k")
        time.sleep(0.5)
        old_guest.kill_process()

        new_guest = cluster.start_qemu(1, "quickstart")
        for command in ("read -P 0", "write -P 0xbb", "read -P 0xbb"):
            for offset in OFFSETS:
                new_guest.check_command(f"{command} {offset} 4k")
        print("after the takeover:", cluster.describe_volume("quickstart"))
        new_guest.process.communicate(b"quit\n")

        if IS_CONTROL:
            cluster.stop_gateway(0, signal.SIGKILL)
        time.sleep(max(0, partition_end_time - time.monotonic()))
        cluster.remove_partitions()
        time.sleep(15)
        print("after the partition:", cluster.describe_volume("quickstart"))
        reader = cluster.open_export(1, "quickstart")
        values = [reader.pread(4 * KIB, offset)[0] for offset in OFFSETS]
        lost_count = sum(value != 0xBB for value in values)
        return (
            lost_count > 0,
            f"{lost_count} of {len(OFFSETS)} acknowledged pages lost; expected bb, got {bytes(values).hex(' ')}",
        )


enter_network_namespace()
run_test(test_fenced_writes)
