#!/usr/bin/python3
"""A token is revoked. After a power loss of the storage machines, the controllers start from images that precede
the revocation, before the nodes. The authority has kept running.

Expected: the revoked token enrolls nobody. With --control, the controllers keep their current disks.
--node uses a node token, under the name of a stopped node.
"""

import re
import shutil
import signal
import sys
import time

from installed_cluster import IS_CONTROL, InstalledCluster, run_test

CONTROLLERS = [f"controller-{index}" for index in range(3)]
NODES = [f"node-{index}" for index in range(3)]
ROLE, NAME = ("node", "node-0") if "--node" in sys.argv else ("gateway", "hv-9")


def check_enrollment():
    with InstalledCluster(group_count=16) as cluster:
        cluster.install(gateway_names=())
        cluster.run_qblock("volume", "create", "disk", "--size", "1MiB")
        token_path = cluster.get_path(f"{ROLE}.token")
        output = cluster.run_qblock("credentials", "create-token", ROLE, "--output", token_path).stdout
        for name in CONTROLLERS:
            cluster.stop_process(name)
        for name in CONTROLLERS:
            shutil.copytree(cluster.get_path(name, "data"), cluster.get_path(name, "image"))
            cluster.start_process(name)
        cluster.wait_until_healthy()
        cluster.run_qblock("credentials", "revoke", "token", re.search(rf"{ROLE}-[0-9a-f]+", output)[0], "--yes")
        time.sleep(3)
        for name in [*CONTROLLERS, *NODES]:
            cluster.stop_process(name, signal.SIGKILL)
        for name in CONTROLLERS:
            if not IS_CONTROL:
                shutil.rmtree(cluster.get_path(name, "data"))
                shutil.copytree(cluster.get_path(name, "image"), cluster.get_path(name, "data"))
            cluster.start_process(name)
        time.sleep(10)
        result = cluster.enroll_process(ROLE, NAME, "enrolled", check=False)
        if result.returncode:
            return True, result.stderr.strip()
        return False, f"the revoked token has enrolled {ROLE} {NAME}"


run_test(check_enrollment)
