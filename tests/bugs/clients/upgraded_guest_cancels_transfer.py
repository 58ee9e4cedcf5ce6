#!/usr/bin/env python3
"""The cluster is upgraded from QBLOCK_PREVIOUS under an idle guest, which then migrates. Its first request since the
upgrade is a write on the source during that migration.

Expected (V12): the migrated guest's write succeeds. --control: the guest reads before the transfer.
--replace: it migrates without a request, and a process that started before the upgrade replaces it on the source.
Expected (V3): the migrated guest's write is then refused.
"""

import os
import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until

PROCESS_NAMES = [f"{role}-{index}" for role in ("controller", "node") for index in range(3)]
BINARY = os.environ["QBLOCK"]
os.environ["QBLOCK"] = os.environ["QBLOCK_PREVIOUS"]


def upgrade_cluster(cluster):
    process_ids = [cluster.get_process_id(name) for name in PROCESS_NAMES]
    for index in (0, 1):
        cluster.stop_gateway(index)
    for name in PROCESS_NAMES:
        cluster.send_signal(name, signal.SIGTERM)
    wait_until(lambda: not any(map(cluster.is_cluster_process, process_ids)))
    os.environ["QBLOCK"] = BINARY
    for name in PROCESS_NAMES:
        wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
    for index in (0, 1):
        cluster.start_gateway(index)
    wait_until(lambda: cluster.run_qblock("volume", "create", "probe", "--size", "1M", check=False).returncode == 0, 90)
    for index in (0, 1):
        cluster.open_export(index, "probe").shutdown()


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        upgrade_cluster(cluster)
        if IS_CONTROL:
            source.check_command("read -P 1 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        if "--replace" in sys.argv:
            source.kill_process()
            replacement = cluster.open_export(0, "quickstart")
            replacement.pwrite(b"\2" * 4096, 0)
            replacement.shutdown()
            error = destination.run_command("write -P 0xee 0 4k")
            value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
            return value != 2, f"{value=:#x}, expected 0x2; the stale guest's write: {error or 'applied'}"
        source.check_command("write -P 2 0 4k")
        source.process.communicate(b"quit\n")
        error = destination.run_command("write -P 3 0 4k")
        return error is not None, f"the migrated guest's write: {error or 'applied'}"


run_test(test_migration)
