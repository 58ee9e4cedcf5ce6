#!/usr/bin/env python3
"""node-0 is behind a port forwarding that it cannot use itself, and alone holds a dead gateway's write.

It must resolve that write without a read. Requires root. --control lets it reach its advertised address.
"""

import os
import signal
import subprocess

from dead_write import get_versions, leave_dead_writes
from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until

ADVERTISED_PORT = 24200
NODE_GID = 62000


def restart_behind_proxy(cluster):
    process_id = cluster.get_process_id("node-0")
    cluster.send_signal("node-0", signal.SIGTERM)
    wait_until(lambda: not cluster.is_cluster_process(process_id))
    if not IS_CONTROL:
        rule = f"meta skgid {NODE_GID} tcp dport {ADVERTISED_PORT} reject with tcp reset"
        rules = f"table inet own {{\n chain output {{\n type filter hook output priority 0;\n {rule}\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    proxy = ["socat", f"TCP-LISTEN:{ADVERTISED_PORT},bind=127.0.0.1,fork,nodelay"]
    proxy.append(f"TCP:{cluster.get_listen_address('node-0')},nodelay")
    cluster.clients.append(subprocess.Popen(proxy, stderr=subprocess.DEVNULL))
    address = f"127.0.0.1:{ADVERTISED_PORT}"
    node = [os.environ["QBLOCK"], "node", "run", "--config", f"{cluster.directory}/node-0/config.toml"]

    def is_registered():
        # The previous process can hold its locks for a moment after its exit.
        if len(cluster.clients) == 1 or cluster.clients[-1].poll() is not None:
            cluster.clients.append(subprocess.Popen([*node, "--advertise", address], group=NODE_GID))
        return address in cluster.run_qblock("status", "--json", check=False).stdout

    wait_until(is_registered)


def test_resolution():
    with LocalCluster() as cluster:
        cluster.stop_gateway(1)
        restart_behind_proxy(cluster)
        version = leave_dead_writes(cluster, [0])
        try:
            wait_until(lambda: list(get_versions(cluster).values()).count(version) >= 2)
        except TimeoutError:
            return True, f"version={version} is unresolved: {get_versions(cluster)}"
        return False, f"version={version} is on a majority"


enter_network_namespace()
run_test(test_resolution)
