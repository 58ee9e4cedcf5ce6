#!/usr/bin/env python3
"""During a migration, the destination's gateway reaches no controller for 2.4 s, in which the source first writes.

The destination's first write must wait and succeed. --control: no partition.
"""

import threading
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def test_migration():
    with LocalCluster() as cluster:
        source = cluster.start_qemu(0, "quickstart")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        if not IS_CONTROL:
            cluster.partition_gateway(1, [f"controller-{index}" for index in range(3)])
            # The reply to the running poll still arrives.
            time.sleep(1.2)
            threading.Timer(1.2, cluster.remove_partitions).start()
        source.check_command("write -P 1 0 4k")
        source.process.communicate(b"quit\n")
        time.sleep(0.2)
        error = destination.run_command("write -P 2 0 4k")
        return bool(error), f"the destination's first write has {error=}"


enter_network_namespace()
run_test(test_migration)
