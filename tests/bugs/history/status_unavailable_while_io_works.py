"""A stateful firewall stops the controllers from opening connections to the nodes. Heartbeats and all I/O work.

Expected (docs/cli.md): health is not `unavailable`, which means that some blocks cannot be read or written.
--control adds no rule. Requires root.
"""

import subprocess
import time

import nbd
from isolated_cluster import FIRST_GROUP_ID, NBD_PORT, IsolatedCluster, run_reproduction


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--groups", 16, "--gateways", 2) as cluster:
        group_ids = ",".join(str(FIRST_GROUP_ID + cluster.names.index(it)) for it in cluster.list_names("controller"))
        ports = ",".join(str(cluster.ports[name]) for name in cluster.list_names("node"))
        if not is_control:
            rule = f"add rule inet faults output meta skgid {{ {group_ids} }} tcp dport {{ {ports} }} drop"
            subprocess.run(["nft", rule], check=True)
        time.sleep(40)
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://127.0.0.1:{NBD_PORT}/quickstart")
        for index in range(64):
            handle.pwrite(b"x" * 4096, index << 20)
            assert handle.pread(4096, index << 20) == b"x" * 4096
        status = cluster.get_json("status")
        states = [node["state"] for node in status["nodes"]]
        return status["health"] != "unavailable", f"all I/O works; {status['health']} {states} {status['reasons']}"


run_reproduction(check_product)
