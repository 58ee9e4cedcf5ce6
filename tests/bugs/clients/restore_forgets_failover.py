#!/usr/bin/env python3
"""While node-0 is down, gateway-0 is killed and its guest is replaced on gateway-1. A controller backup records that failover.
The controllers lose their disks, and `controller restore --abandon` reaches only node-0. The groups are rebuilt, and gateway-0 returns.

Expected (B1, O16: restore "takes what is newer from a backup"): the stale guest gets EPERM. --control: node-0 was never down.
"""

import shutil
import signal
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, run_test

CONTROLLERS = [f"controller-{index}" for index in range(3)]


def test_restore():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(0, "quickstart")
        stale_guest.check_command("write -P 1 0 4k")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.send_signal("node-0", signal.SIGTERM)
        cluster.stop_gateway(0, signal.SIGKILL)
        replacement = cluster.start_qemu(1, "quickstart")
        replacement.check_command("write -P 0xbb 0 4k")
        replacement.process.communicate(b"quit\n")
        time.sleep(2)
        backup_path = f"{cluster.directory}/backup"
        cluster.run_qblock("controller", "backup", backup_path)
        for name in ["node-0", "node-1", "node-2", *CONTROLLERS]:
            cluster.send_signal(name, signal.SIGKILL)
        for name in CONTROLLERS:
            shutil.rmtree(Path(cluster.directory, name, "data"))
            Path(cluster.directory, name, "data").mkdir()
        for name in [*CONTROLLERS, "node-0"]:
            cluster.run_qblock("cluster", "start-process", name)
        print(cluster.run_qblock("controller", "restore", backup_path, "--abandon", "node-1", "node-2", "--yes").stdout.strip())
        cluster.rebuild_groups_on_new_nodes("quickstart")
        cluster.start_gateway(0)
        expected = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        time.sleep(5)
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != expected or not error, f"{value=:#x}, {expected=:#x}; the stale guest's write: {error or 'applied'}"


run_test(test_restore)
