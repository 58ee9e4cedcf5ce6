#!/usr/bin/env python3
"""A guest boots while its gateway reaches no controller, and only reads. With the controllers back, it is migrated, and
writes for the first time on the source during that migration.

Expected (V12): the migrated guest writes. --control: it boots with a leader.
--no-wait: the transfer follows the partition's end by 8 s, whether or not the gateway has polled.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.open_export(0, "quickstart").shutdown()
        if not IS_CONTROL:
            cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        source = cluster.start_qemu(0, "quickstart")
        if not IS_CONTROL:
            cluster.remove_partitions()
        time.sleep(8)
        if "--no-wait" not in sys.argv:
            # A deletion succeeds only after each gateway has polled the leader.
            cluster.run_qblock("volume", "create", "other", "--size", "1M")
            wait_until(lambda: not cluster.run_qblock("volume", "delete", "other", "--yes", check=False).returncode, 60)
        source.check_command("read 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        source.check_command("write -P 1 0 4k")
        source.process.communicate(b"quit\n")
        errors = [destination.run_command("write -P 2 0 4k")]
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        errors.append(destination.run_command("write -P 2 0 4k"))
        cluster.run_qblock("volume", "unlock", "quickstart")
        errors.append(destination.run_command("write -P 2 0 4k"))
        return any(errors), f"the migrated guest's write at first, after a repeated transfer, and after an unlock: {errors}"


enter_network_namespace()
run_test(test_migration)
