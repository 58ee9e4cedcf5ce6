#!/usr/bin/env python3
"""The controllers are rebuilt during a migration. The source writes, and the operator repeats `volume transfer`.

Expected (V12): after that command has succeeded, the guest can write on the destination. --control: the controllers
restart with their data.
"""

import shutil
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        for name in CONTROLLER_NAMES:
            cluster.send_signal(name, signal.SIGKILL)
        time.sleep(1)
        for name in CONTROLLER_NAMES:
            if not IS_CONTROL:
                shutil.rmtree(f"{cluster.directory}/{name}/data")
            cluster.run_qblock("cluster", "start-process", name)
        if not IS_CONTROL:
            wait_until(lambda: cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 60)
        time.sleep(6)
        source.check_command("write -P 2 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1", "--from", "gateway-0")
        source.process.communicate(b"quit\n")
        error = guest.run_command("write -P 3 0 4k")
        time.sleep(5)
        return error is not None, f"write after the migration: {error}; retry: {guest.run_command('write -P 3 0 4k')}"


run_test(test_migration)
