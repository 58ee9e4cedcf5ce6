"""Importing this module makes LocalCluster start QBLOCK_PREVIOUS, until upgrade_cluster restarts it with QBLOCK."""

import os
import signal

from local_cluster import wait_until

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
