#!/usr/bin/env python3
"""A guest has only read when gateway-1 is killed. The controllers are rebuilt, and a replacement writes on gateway-0.
gateway-1 returns and refuses the stale guest. A new guest on gateway-1 is refused too and stops, one on gateway-0 writes, and gateway-1 restarts.

Expected (B1, docs/nbd.md#who-may-write): the stale guest is still refused.
"""

import shutil
import signal
import time

from local_cluster import LocalCluster, run_test, wait_until

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def write_pattern(cluster, gateway_index, pattern):
    guest = cluster.start_qemu(gateway_index, "quickstart")
    guest.check_command(f"write -P {pattern} 0 4k")
    guest.process.communicate(b"quit\n")


def test_failover():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(1, "quickstart")
        stale_guest.check_command("read 0 4k")
        cluster.stop_gateway(1, signal.SIGKILL)
        for name in CONTROLLER_NAMES:
            cluster.send_signal(name, signal.SIGKILL)
        for name in CONTROLLER_NAMES:
            shutil.rmtree(f"{cluster.directory}/{name}/data")
            cluster.run_qblock("cluster", "start-process", name)
        wait_until(lambda: cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 60)
        time.sleep(6)
        write_pattern(cluster, 0, 4)
        cluster.start_gateway(1)
        assert stale_guest.run_command("write -P 0xee 0 4k"), "the stale guest's first write was applied"
        later_guest = cluster.start_qemu(1, "quickstart")
        assert later_guest.run_command("write -P 6 0 4k"), "the displaced gateway has written"
        later_guest.process.communicate(b"quit\n")
        write_pattern(cluster, 0, 5)
        cluster.restart_gateway(1)
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        return value != 5, f"{value=:#x}, expected 0x5; the stale guest's write: {error or 'applied'}"


run_test(test_failover)
