#!/usr/bin/env python3
"""A guest starts while the controllers are down, and writes after their return. Its gateway restarts during a later
migration, and it writes once more on the source.

Expected (V12): the migrated guest's write succeeds. --control: it starts before the outage.
--twice: the gateway also restarts during the outage.
"""

import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart") if IS_CONTROL else None
        for name in CONTROLLER_NAMES:
            cluster.send_signal(name, signal.SIGTERM)
        source = source or cluster.start_qemu(0, "quickstart")
        if "--twice" in sys.argv:
            cluster.restart_gateway(0)
        for name in CONTROLLER_NAMES:
            wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
        source.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        cluster.restart_gateway(0)
        source.check_command("write -P 2 0 4k")
        source.process.communicate(b"quit\n")
        errors = [destination.run_command("write -P 3 0 4k") for _ in range(2)]
        return any(errors), f"the migrated guest's writes have {errors=}"


run_test(test_migration)
