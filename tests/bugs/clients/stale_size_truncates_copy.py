#!/usr/bin/env python3
"""A volume is resized and written while a gateway is cut off. nbdcopy connects to that gateway before the partition ends.

The copy must fail or be complete. --control: nbdcopy connects after the partition.
"""

import os
import subprocess
import time

from local_cluster import IS_CONTROL, MIB, LocalCluster, enter_network_namespace, run_test


def test_copy():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", "8M")
        time.sleep(2)
        cluster.partition_gateway(1)
        # The reply to the running poll still arrives.
        time.sleep(1.5)
        cluster.run_qblock("volume", "resize", "desktop", "--size", "16M")
        handle = cluster.open_export(0, "desktop")
        for offset in (0, 15 * MIB):
            handle.pwrite(b"x", offset)
        handle.shutdown()
        if IS_CONTROL:
            cluster.remove_partitions()
        path = f"{cluster.directory}/copy.raw"
        copy = subprocess.Popen(["nbdcopy", "--connections=1", cluster.get_uri(1, "desktop"), path])
        cluster.clients.append(copy)
        if not IS_CONTROL:
            time.sleep(15)
            cluster.remove_partitions()
        if copy.wait(60):
            return False, "the copy failed"
        size_bytes = os.path.getsize(path)
        with open(path, "rb") as file:
            return size_bytes != 16 * MIB, f"nbdcopy succeeded with {size_bytes=} of {16 * MIB}, first byte {file.read(1)}"


enter_network_namespace()
run_test(test_copy)
