"""A7, A9: after the loss of the admin machine and the controllers, a revoked token enrolls a gateway.

The admin directory is restored from the backup that step 1 of docs/install.md asks for. That backup has no
`nodes.txt`, so the authority takes the empty controllers for those of a new cluster until a node starts. The gateway stays
valid after `controller rebuild`. --control keeps the admin directory. --node uses a node token.
"""

import re
import shutil
import sys
import time

from installed_cluster import IS_CONTROL, InstalledCluster, run_test, wait_until

ROLE = "node" if "--node" in sys.argv else "gateway"


def test_revoked_token():
    with InstalledCluster() as cluster:
        cluster.install_controllers()
        shutil.copytree(cluster.get_path("admin"), cluster.get_path("backup"))
        for index in range(3):
            cluster.issue_credentials("node", f"node-{index}")
            cluster.start_node(f"node-{index}", f"store-{index}")
        cluster.wait_until_healthy()
        cluster.enroll_process("gateway", "hv-0")
        cluster.start_gateway("hv-0")
        cluster.run_qblock("volume", "create", "disk", "--size", "1MiB")
        volume = cluster.open_volume("disk")
        volume.pwrite(b"content", 0)
        volume.shutdown()
        token_path = cluster.get_path(f"{ROLE}.token")
        output = cluster.run_qblock("credentials", "create-token", ROLE, "--output", token_path).stdout
        token_name = re.search(rf"{ROLE}-[0-9a-f]+", output).group()
        cluster.run_qblock("credentials", "revoke", "token", token_name, "--yes")
        assert cluster.enroll_process(ROLE, "hv-1", check=False).returncode == 1, "the token is still valid"
        time.sleep(3)

        names = ["admin", *(f"controller-{index}" for index in range(3))]
        node_names = [f"node-{index}" for index in range(3)]
        for name in names + node_names:
            cluster.stop_process(name)
        for name in names[1:]:
            shutil.rmtree(cluster.get_path(name, "data"))
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_path("admin"))
            shutil.copytree(cluster.get_path("backup"), cluster.get_path("admin"))
        for name in names:
            cluster.start_process(name)
        assert wait_until(cluster.get_leader_name, 60), "the controllers have no leader after 60 s"
        time.sleep(8)
        result = cluster.enroll_process(ROLE, "hv-1", check=False)
        if result.returncode != 0:
            return True, f"the revoked token was refused: {result.stderr.strip()}"
        if ROLE == "node":
            return False, "the revoked token enrolled a node"
        for name in node_names:
            cluster.start_process(name)
        time.sleep(5)
        cluster.run_qblock("controller", "rebuild", "--yes")
        cluster.start_gateway("hv-1")
        content = bytes(cluster.open_volume("disk", "hv-1").pread(7, 0))
        return False, f"the revoked token enrolled hv-1, which read content={content} after the rebuild"


run_test(test_revoked_token)
