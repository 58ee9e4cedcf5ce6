#!/usr/bin/env python3
"""A guest has only read under QBLOCK_PREVIOUS, and is idle during the upgrade and a later rebuild of the controllers.
Its gateway is killed, its replacement tries to write on another gateway and stops, and its gateway starts again.

Expected (V3, B1): one of the two writes is refused. --control: it reads after the upgrade.
--delete: instead of the failover, a deletion without --force must be refused (V6). --write: the guest has written.
--unlock: the upgrade ends with `volume unlock --all`, without which the replacement is refused.
"""

import shutil
import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until
from previous_release import upgrade_cluster

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def rebuild_controllers(cluster):
    for name in CONTROLLER_NAMES:
        cluster.send_signal(name, signal.SIGKILL)
    for name in CONTROLLER_NAMES:
        shutil.rmtree(f"{cluster.directory}/{name}/data")
        wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
    wait_until(lambda: cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 90)


def test_rebuild():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(1, "quickstart")
        stale_guest.check_command("write -P 1 0 4k" if "--write" in sys.argv else "read 0 4k")
        upgrade_cluster(cluster)
        if IS_CONTROL:
            stale_guest.check_command("read 0 4k")
        if "--unlock" in sys.argv:
            cluster.run_qblock("volume", "unlock", "--all")
        cluster.run_qblock("volume", "create", "stored", "--size", "1M")
        rebuild_controllers(cluster)
        if "--delete" in sys.argv:
            wait_until(lambda: cluster.run_qblock("volume", "delete", "stored", "--yes", check=False).returncode == 0)
            error = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False).stderr.strip()
            return not error, f"the deletion under the running guest has {error=}"
        cluster.stop_gateway(1, signal.SIGKILL)
        guest = cluster.start_qemu(0, "quickstart")
        guest_error = guest.run_command("write -P 2 0 4k")
        guest.process.communicate(b"quit\n")
        cluster.start_gateway(1)
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        expected = 2 if not guest_error else 0xEE if not error else int("--write" in sys.argv)
        return value != expected, f"{value=:#x}, {expected=:#x}, {guest_error=}; the stale guest's write: {error or 'applied'}"


run_test(test_rebuild)
