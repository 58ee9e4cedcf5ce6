"""An empty controller must rejoin over a 20 Mbit/s link, which carries the 15 MB Raft snapshot in 6 s.

--control leaves out the rate limit. --rate MBITS selects another rate. Requires root, tc and nftables.
"""

import os
import sys
import time

from isolated_cluster import IsolatedCluster, run_reproduction
from large_catalog import (
    fill_catalog,
    get_leader_name,
    get_limited_bytes,
    limit_receive_rate,
    list_controllers,
    remove_rate_limit,
)

TIMEOUT = 90
RATE = int(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else 20


def wait_for_new_voter(cluster, old_ids, timeout):
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout:
        if any(
            controller["is_voter"] and controller["raft_id"] not in old_ids for controller in list_controllers(cluster)
        ):
            return round(time.monotonic() - start_time, 1)
        time.sleep(0.5)


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "512MiB") as cluster:
        fill_catalog(cluster, 3000, 32)
        name = next(name for name in cluster.list_names("controller") if name != get_leader_name(cluster))
        old_ids = {controller["raft_id"] for controller in list_controllers(cluster)}
        cluster.stop_process(name)
        database_path = f"{cluster.directory}/{name}/data/raft.redb"
        os.remove(database_path)
        limit_receive_rate(cluster, name, 10000 if is_control else RATE)
        cluster.start_process(name)
        start_time = time.monotonic()
        vote_seconds = wait_for_new_voter(cluster, old_ids, TIMEOUT)
        while os.path.getsize(database_path) < 12e6 and time.monotonic() - start_time < TIMEOUT:
            time.sleep(0.5)
        database_bytes, elapsed = os.path.getsize(database_path), time.monotonic() - start_time
        print(cluster.run_qblock("controller", "list").stdout, cluster.get_json("status")["health"])
        summary = f"vote_seconds={vote_seconds} database_bytes={database_bytes} after {elapsed:.0f} s and {get_limited_bytes() / 1e6:.0f} MB received"
        if vote_seconds is not None and database_bytes >= 12e6:
            return True, summary
        remove_rate_limit()
        return (
            False,
            f"{name} did not catch up: {summary}; without the limit it votes after {wait_for_new_voter(cluster, old_ids, 30)} s",
        )


run_reproduction(check_product)
