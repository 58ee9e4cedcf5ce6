#!/usr/bin/python3
"""After a power loss, two hosts have lost their system disks. All data disks are intact.

Expected (O5, docs/recover.md): "Install them again under the same names. They keep their data."
With --control, the controllers keep running.
"""

import os
import shutil
import signal

from installed_cluster import IS_CONTROL, InstalledCluster, run_test, wait_until

NODES = ["node-0", "node-1"]


def enroll_node(cluster, name):
    """Follows docs/install.md, which starts with a new token."""
    cluster.run_qblock("credentials", "create-token", "node", "--output", cluster.get_path("node.token"))
    return cluster.enroll_process("node", name, check=False)


def check_enrollment():
    with InstalledCluster(node_count=4, group_count=32) as cluster:
        cluster.install(gateway_names=())
        controllers = [] if IS_CONTROL else [f"controller-{index}" for index in range(3)]
        for name in [*controllers, *NODES]:
            cluster.stop_process(name, signal.SIGKILL)
        for name in NODES:
            os.rename(cluster.get_path(name, "data"), cluster.get_path(f"{name}.data"))
            shutil.rmtree(cluster.get_path(name))
        for name in controllers:
            cluster.start_process(name)
        for name in NODES:
            if not wait_until(lambda: enroll_node(cluster, name).returncode == 0, 40, 2):
                print(cluster.get_status()["reasons"])
                error = enroll_node(cluster, name).stderr.strip()
                return False, f"{name} cannot enroll after 40 s: {error}"
            os.rename(cluster.get_path(f"{name}.data"), cluster.get_path(name, "data"))
            cluster.start_process(name)
        cluster.wait_until_healthy()
        return True, "both nodes have enrolled and kept their data"


run_test(check_enrollment)
