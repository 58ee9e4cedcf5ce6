#!/usr/bin/python3
"""Two hosts, each with a controller and a node, lose their system disks. All data disks are intact.

Expected (O5, O16): the rebuild needs those nodes, so the refused enrollment names a command that gives them credentials.
"""

import os
import re
import shutil
import signal

from installed_cluster import MIB, InstalledCluster, run_test, wait_until

NODES = ["node-0", "node-1"]
CONTENT = b"\7" * 16 * MIB


def check_recovery():
    with InstalledCluster(node_count=4, group_count=32) as cluster:
        cluster.install()
        cluster.run_qblock("volume", "create", "disk", "--size", "16MiB")
        handle = cluster.open_volume("disk")
        handle.pwrite(CONTENT, 0)
        handle.shutdown()
        controllers = [f"controller-{index}" for index in range(3)]
        for name in [*NODES, *controllers]:
            cluster.stop_process(name, signal.SIGKILL)
        for name in NODES:
            os.rename(cluster.get_path(name, "data"), cluster.get_path(f"{name}.data"))
        for name in [*NODES, *controllers]:
            shutil.rmtree(cluster.get_path(name))
        for name in controllers:
            cluster.issue_credentials("controller", name)
            cluster.start_process(name)

        def get_refusal(name):
            error = cluster.enroll_process("node", name, check=False).stderr
            return error if "have lost state" in error else None

        for name in NODES:
            assert wait_until(lambda: get_refusal(name), 60, 1), "the controllers do not report their lost state"
            error = get_refusal(name) or ""
            if not (match := re.search(r"`qblock (credentials issue [^`]*)`", error)):
                return False, f"the enrollment advises only the rebuild, which needs {name}: {error.strip()}"
            cluster.run_qblock(*match[1].split(), "--output", cluster.get_path(name))
            os.rename(cluster.get_path(f"{name}.data"), cluster.get_path(name, "data"))
            cluster.start_process(name)
        assert wait_until(lambda: not cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode, 60, 1)
        cluster.wait_until_healthy()
        return cluster.open_volume("disk").pread(len(CONTENT), 0) == CONTENT, "compared the content after the rebuild"


run_test(check_recovery)
