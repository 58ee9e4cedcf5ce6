#!/usr/bin/env python3
"""A guest has only read when its gateway is killed, and the controllers are rebuilt.

Expected (V6): a deletion and a revert without --force are refused. --tcp: the gateway starts again before the rebuild,
and its guest is idle.
"""

import shutil
import signal
import sys

from local_cluster import LocalCluster, run_test, wait_until
from tcp_guest import start_guest

CONTROLLERS = [f"controller-{index}" for index in range(3)]


def rebuild_controllers(cluster):
    process_ids = [cluster.get_process_id(name) for name in CONTROLLERS]
    for name in CONTROLLERS:
        cluster.send_signal(name, signal.SIGKILL)
    wait_until(lambda: not any(map(cluster.is_cluster_process, process_ids)))
    for name in CONTROLLERS:
        shutil.rmtree(f"{cluster.directory}/{name}/data")
        # An exiting process can still hold its port and its lock.
        wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
    wait_until(lambda: cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 90)


def test_deletion():
    with LocalCluster(quota="64MiB") as cluster:
        start_guest(cluster, 1, "quickstart").check_command("read 0 4k")
        wait_until(lambda: "gateway-1" in cluster.run_qblock("status", "--json", check=False).stdout, 60)
        # This command stores the gateway's name on the nodes, which otherwise takes a heartbeat.
        cluster.run_qblock("snapshot", "create", "quickstart@first")
        cluster.stop_gateway(1, signal.SIGKILL)
        if "--tcp" in sys.argv:
            cluster.start_gateway(1)
        rebuild_controllers(cluster)
        if "--tcp" in sys.argv:
            try:
                wait_until(lambda: cluster.get_volume_info("quickstart")["open_on"] == ["gateway-1"], 60)
            except TimeoutError:
                return True, "the idle guest's volume counts as closed"
        commands = [("snapshot", "revert", "quickstart@first"), ("volume", "delete", "quickstart")]
        errors = [cluster.run_qblock(*command, "--yes", check=False).stderr.strip() for command in commands]
        return not all("gateway-1" in error for error in errors), f"the revert's and the deletion's {errors=}"


run_test(test_deletion)
