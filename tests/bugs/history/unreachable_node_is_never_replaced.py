"""node-1 misses the creation of 30 volumes, and returns behind a port that drops packets above 1500 bytes.

Its heartbeat replies are then lost, so it alternates between up and down. Expected (C11): its groups move.
--control creates no volume. Requires root.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from isolated_cluster import IsolatedCluster, run_reproduction


def check_product(is_control):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "gso_max_size", "9000"], check=True)
    with IsolatedCluster("--nodes", 5, "--racks", 5, "--quota", "128MiB") as cluster:
        cluster.stop_process("node-1", signal.SIGTERM)
        names = [] if is_control else [f"workstation-{index}" for index in range(30)]
        with ThreadPoolExecutor(30) as executor:
            list(executor.map(lambda name: cluster.run_qblock("volume", "create", name, "--size", "1GiB"), names))
        links = [(name, "node-1") for name in cluster.names if name != "node-1"]
        cluster.set_link_rules(links + [link[::-1] for link in links], "meta length > 1500 drop")
        cluster.start_process("node-1")
        cluster.run_qblock("config", "set", "replacement_grace_period", "25s")
        deadline, states = time.monotonic() + 150, []
        while time.monotonic() < deadline:
            node = next(node for node in cluster.get_json("status")["nodes"] if node["name"] == "node-1")
            if states[-1:] != [node["state"]]:
                states.append(node["state"])
            if not node["group_count"]:
                break
            time.sleep(0.5)
        return not node["group_count"], f"node-1 had {states=}, and has group_count={node['group_count']}"


run_reproduction(check_product)
