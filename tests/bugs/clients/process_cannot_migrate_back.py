#!/usr/bin/env python3
"""A guest is idle while gateway-0 restarts, migrates away and migrates back. Its NBD client on gateway-0 is a process
that outlasts it, like qemu-storage-daemon, and closes and opens the export.

Expected (V12): the guest can write after its return. --control: no restart.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        daemon = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        daemon.check_command("write -P 1 0 4k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 2 0 4k")
        daemon.check_command("close")
        time.sleep(2)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        daemon.check_command(
            f"open driver=nbd,server.type=unix,server.path={cluster.get_socket_path(0)},"
            f"export={cluster.get_export_name('quickstart')}"
        )
        guest.process.communicate(b"quit\n")
        daemon.check_command("read -P 2 0 4k")
        error = daemon.run_command("write -P 3 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 3, f"write after the second migration: {error or 'applied'}"


run_test(test_migration)
