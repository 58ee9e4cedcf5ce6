#!/usr/bin/env python3
"""A client gets an outdated size from a partitioned gateway, which then restarts. The client retries a failed read.

Its reads must keep failing, or else its copy is truncated. --control: no restart. Requires root.
"""

import signal
import threading

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def test_copy():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", "1M")
        cluster.open_export(1, "desktop").shutdown()
        cluster.partition_gateway(1)
        # The reply to the running poll can still deliver the first size.
        for size in ("2M", "4M"):
            cluster.run_qblock("volume", "resize", "desktop", "--size", size)
        # The handshake waits for the end of the partition, unless the gateway answers from its cache.
        partition_timer = threading.Timer(6, cluster.remove_partitions)
        partition_timer.start()
        client = cluster.start_qemu(1, "desktop")
        client.process.stdin.write(b"length\n")
        size_mib = int(client.read_output(30).split()[0])
        partition_timer.join()
        if not IS_CONTROL:
            cluster.restart_gateway(1, signal.SIGKILL)
        errors = [client.run_command(f"read 0 {size_mib}M") for _ in range(2)]
        is_truncated = size_mib < 4 and None in errors
        return is_truncated, f"{is_truncated=}: {size_mib=}, expected 4; the reads have {errors=}"


enter_network_namespace()
run_test(test_copy)
