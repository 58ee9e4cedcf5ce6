#!/usr/bin/env python3
"""A reader has the volume open on gateway-2, which is then stopped. A guest starts on gateway-0 and migrates to
gateway-1. Its first write is on the source, during that migration.

Expected (V12): the migrated guest's write succeeds. --control: gateway-2 keeps running.
--restart: gateway-2 only restarts, during the migration. --hop: the guest has come to gateway-0 by an earlier migration.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until


def test_migration():
    with LocalCluster(gateway_count=3, quota="64MiB") as cluster:
        if "--hop" in sys.argv:
            first = cluster.start_qemu(1, "quickstart")
            first.check_command("write -P 1 0 4k")
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        source = cluster.start_qemu(0, "quickstart")
        if "--hop" in sys.argv:
            first.process.communicate(b"quit\n")
            wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"])
        reader = cluster.start_qemu(2, "quickstart")
        reader.check_command("read 0 4k")
        if not IS_CONTROL and "--restart" not in sys.argv:
            cluster.stop_gateway(2)
            reader.kill_process()
            time.sleep(5)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1", "--from", "gateway-0")
        destination = cluster.start_qemu(1, "quickstart")
        if "--restart" in sys.argv:
            cluster.restart_gateway(2)
            reader.check_command("read 0 4k")
        source.check_command("write -P 2 0 4k")
        source.process.communicate(b"quit\n")
        errors = []
        for _ in range(2):
            time.sleep(1)
            errors.append(destination.run_command("write -P 3 0 4k"))
        return any(errors), f"the migrated guest's writes have {errors=}"


run_test(test_migration)
