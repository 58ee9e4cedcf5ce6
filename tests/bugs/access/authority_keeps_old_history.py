#!/usr/bin/python3
"""After a trial installation, the controllers' and nodes' data is erased. The authority keeps running.

Expected (A7, A9): a token that is revoked in the new cluster enrolls nothing.
With --control, the authority is restarted too. Needs tests/bugs/access in PYTHONPATH.
"""

import shutil

from installed_cluster import IS_CONTROL, InstalledCluster, run_test


def check_revocation():
    with InstalledCluster(group_count=16) as cluster:
        cluster.install(gateway_names=())
        cluster.run_qblock("volume", "create", "test", "--size", "1G")
        cluster.enroll_process("gateway", "hv-0")
        names = [name for name in cluster.processes if name != "admin" or IS_CONTROL]
        for name in names:
            cluster.stop_process(name)
            shutil.rmtree(cluster.get_path(name, "data"), ignore_errors=True)
        for name in names:
            cluster.start_process(name)
        cluster.wait_until_healthy()
        token = cluster.get_json("credentials", "create-token", "node", "--output", cluster.get_path("node.token"))
        cluster.run_qblock("credentials", "revoke", "token", token["name"], "--yes")
        result = cluster.enroll_process("node", "node-9", check=False)
        return result.returncode != 0, f"enrollment with a revoked token: exit_code={result.returncode} {result.stderr.strip()}"


run_test(check_revocation)
