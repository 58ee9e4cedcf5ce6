#!/usr/bin/env python3
"""A guest has only read when gateway-1 is killed, and the controllers are rebuilt. While node-0 is down, a replacement
writes on gateway-0, which a backup records. `controller restore --abandon` then reaches only node-0.

Expected (B1, O16): the stale guest gets EPERM. --control: node-0 was never down.
"""

import shutil
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def erase_controllers(cluster):
    for name in CONTROLLER_NAMES:
        cluster.send_signal(name, signal.SIGKILL)
    for name in CONTROLLER_NAMES:
        shutil.rmtree(f"{cluster.directory}/{name}/data")
        cluster.run_qblock("cluster", "start-process", name)


def test_restore():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(1, "quickstart")
        stale_guest.check_command("read 0 4k")
        cluster.stop_gateway(1, signal.SIGKILL)
        erase_controllers(cluster)
        wait_until(lambda: cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 60)
        time.sleep(6)
        if not IS_CONTROL:
            cluster.send_signal("node-0", signal.SIGTERM)
        replacement = cluster.start_qemu(0, "quickstart")
        replacement.check_command("write -P 5 0 4k")
        replacement.process.communicate(b"quit\n")
        time.sleep(2)
        backup_path = f"{cluster.directory}/backup"
        cluster.run_qblock("controller", "backup", backup_path)
        for index in range(3):
            cluster.send_signal(f"node-{index}", signal.SIGKILL)
        erase_controllers(cluster)
        cluster.run_qblock("cluster", "start-process", "node-0")
        cluster.run_qblock("controller", "restore", backup_path, "--abandon", "node-1", "node-2", "--yes")
        cluster.rebuild_groups_on_new_nodes("quickstart")
        cluster.start_gateway(1)
        expected = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        time.sleep(5)
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        return value != expected or not error, f"{value=:#x}, {expected=:#x}; the stale guest's write: {error or 'applied'}"


run_test(test_restore)
