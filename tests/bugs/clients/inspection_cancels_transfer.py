#!/usr/bin/env python3
"""A gateway restarts under an idle TCP guest, and another client of that address opens and closes the volume. The guest
later migrates, and its first request since the restart is a write on the source during that migration.

Expected (V12, O8): the migrated guest's write succeeds. --control: no other client. --unix: all use the Unix socket.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def start_client(cluster, index):
    return cluster.start_qemu(index, "quickstart") if "--unix" in sys.argv else TcpQemuIo(cluster, index, "quickstart")


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        source = start_client(cluster, 0)
        source.check_command("write -P 1 0 4k")
        cluster.restart_gateway(0)
        if not IS_CONTROL:
            start_client(cluster, 0).process.communicate(b"quit\n")
        time.sleep(1)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = start_client(cluster, 1)
        source.check_command("write -P 2 0 4k")
        source.process.communicate(b"quit\n")
        errors = []
        for _ in range(2):
            time.sleep(1)
            errors.append(destination.run_command("write -P 3 0 4k"))
        return any(errors), f"the migrated guest's writes have {errors=}"


run_test(test_migration)
