#!/usr/bin/env python3
"""A guest has only read when its gateway is killed. The controllers are rebuilt, a replacement writes through
gateway-0 and stops, and the gateway starts again.

Expected (B1, docs/nbd.md#who-may-write): the stale guest's write is refused. --control: the controllers restart with
their data.
"""

import shutil
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def test_failover():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(1, "quickstart")
        stale_guest.check_command("read 0 4k")
        assert cluster.get_volume_info("quickstart")["open_on"] == ["gateway-1"]
        cluster.stop_gateway(1, signal.SIGKILL)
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
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 5 0 4k")
        guest.process.communicate(b"quit\n")
        cluster.start_gateway(1)
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        return value != 5, f"{value=:#x}, expected 0x5; the stale guest's write: {error or 'applied'}"


run_test(test_failover)
