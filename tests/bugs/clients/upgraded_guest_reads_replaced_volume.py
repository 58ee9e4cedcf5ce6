#!/usr/bin/env python3
"""The cluster is upgraded from QBLOCK_PREVIOUS under an idle guest. Its volume is then deleted with --force, and
the name is reused.

Expected (nbd.md): the old guest cannot read the new volume, also after a gateway restart, and a new guest can after an unlock.
--control: the old guest reads directly after the upgrade.
--early: the deletion precedes the upgrade, so nothing records the old guest. Its writes must be refused until the unlock.
With --read, so must its reads.
--snapshot: the client reads a snapshot, whose name is reused. --tcp: the old guest uses TCP.
"""

import os
import signal
import subprocess
import sys
from unittest.mock import patch

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until, SHORT_RECONNECT_SECONDS
from tcp_guest import start_guest

PROCESS_NAMES = [f"{role}-{index}" for role in ("controller", "node") for index in range(3)]
IS_SNAPSHOT = "--snapshot" in sys.argv
BINARY = os.environ["QBLOCK"]
os.environ["QBLOCK"] = os.environ["QBLOCK_PREVIOUS"]


def upgrade_cluster(cluster):
    process_ids = [cluster.get_process_id(name) for name in PROCESS_NAMES]
    for index in cluster.gateways:
        cluster.stop_gateway(index)
    for name in PROCESS_NAMES:
        cluster.send_signal(name, signal.SIGTERM)
    wait_until(lambda: not any(map(cluster.is_cluster_process, process_ids)))
    os.environ["QBLOCK"] = BINARY
    for name in PROCESS_NAMES:
        wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
    for index in cluster.gateways:
        cluster.start_gateway(index)
    wait_until(lambda: cluster.run_qblock("volume", "create", "probe", "--size", "1M", check=False).returncode == 0, 90)
    for index in cluster.gateways:
        cluster.open_export(index, "probe").shutdown()


def start_client(cluster):
    if not IS_SNAPSHOT:
        return cluster.start_qemu(0, "quickstart")
    # qemu-io opens a read-only export only with -r.
    create_process = subprocess.Popen
    with patch("subprocess.Popen", lambda command, **options: create_process([*command, "-r"], **options)):
        return cluster.start_qemu(0, "quickstart@nightly", SHORT_RECONNECT_SECONDS)


def replace_target(cluster):
    if IS_SNAPSHOT:
        cluster.run_qblock("snapshot", "delete", "quickstart@nightly", "--yes")
        result = cluster.run_qblock("snapshot", "create", "quickstart@nightly", check=False)
        assert result.returncode == 0 or "qblock volume unlock quickstart" in result.stderr, result.stderr
    else:
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")


def test_upgrade():
    with LocalCluster(quota="64MiB") as cluster:
        writer = start_guest(cluster, 0, "quickstart", SHORT_RECONNECT_SECONDS)
        writer.check_command("write -P 1 0 4k")
        client = writer
        if IS_SNAPSHOT:
            cluster.run_qblock("snapshot", "create", "quickstart@nightly")
            client = start_client(cluster)
            writer.check_command("write -P 0 0 4k")
        client.check_command("read -P 1 0 4k")
        if "--early" in sys.argv:
            replace_target(cluster)
        upgrade_cluster(cluster)
        if IS_CONTROL:
            client.check_command("read -P 1 0 4k")
        if "--early" not in sys.argv:
            replace_target(cluster)
        is_write = "--early" in sys.argv and "--read" not in sys.argv
        stale_command = "write -P 0xee 0 4k" if is_write else "read -P 0 0 4k"
        for restart_count in range(2):
            if cluster.run_stale_command(0, client, stale_command) is None:
                return True, f"{stale_command=} has reached the other target, with {restart_count=}"
            cluster.restart_gateway(0)
        client.kill_process()
        cluster.run_qblock("volume", "unlock", "quickstart")
        if IS_SNAPSHOT and "nightly" not in cluster.get_volume_info("quickstart")["snapshots"]:
            cluster.run_qblock("snapshot", "create", "quickstart@nightly")
        start_guest(cluster, 0, "quickstart").check_command("read -P 0 0 4k")
        return False, f"{stale_command=} was refused, and a new client has read the other target"


run_test(test_upgrade)
