#!/usr/bin/env python3
"""A guest is stopped and started on gateway-0, and migrates. The destination's gateway restarts during the migration,
before the guest's first write on the source.

Expected (V12, N7): the guest can write on the destination. --control: no restart.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        source.process.communicate(b"quit\n")
        source = cluster.start_qemu(0, "quickstart")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        if not IS_CONTROL:
            cluster.restart_gateway(1)
        time.sleep(5)
        source.check_command("write -P 2 0 4k")
        source.process.communicate(b"quit\n")
        guest.check_command("read -P 2 0 4k")
        error = guest.run_command("write -P 3 0 4k")
        time.sleep(5)
        return error is not None, f"write after the migration: {error}; retry: {guest.run_command('write -P 3 0 4k')}"


run_test(test_migration)
