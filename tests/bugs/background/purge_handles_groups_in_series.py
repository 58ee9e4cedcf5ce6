"""The tombstone purge must not take round trips for each group in series, or it lags behind discards.

With many groups nearly every tombstone is in a group of its own, and a nearly full cluster then gives ENOSPC. Here the
nodes have a round trip of 100 ms, and a guest discards 800 scattered blocks. That is over half of a node's slots, at
which tombstones are purged at once. Half of them must be purged within 30 s.

--control uses 16 groups.
"""

import sys

from delay_proxy import DelayProxy
from guest_requests import write_stripes
from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, print_progress, wait_until

BLOCK_COUNT, ROUND_TRIP_SECONDS, TIMEOUT_SECONDS = 800, 0.1, 30


def count_purged_records(cluster):
    nodes = cluster.get_json("status").get("nodes", [])
    return max(((node.get("counters") or {}).get("drops_purged", 0) for node in nodes), default=0)


def list_failures():
    with Cluster(quota="80M", group_count=16 if "--control" in sys.argv else 4096) as cluster:
        proxy = DelayProxy(cluster)
        for name in cluster.list_names("node"):
            cluster.update_settings(name, advertise=proxy.add_listener(name))
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "scratch", "--size", BLOCK_COUNT * MIB)
        handle = cluster.open_export("scratch")
        for first_index in range(0, BLOCK_COUNT, 32):
            write_stripes(handle, range(first_index * MIB, (first_index + 32) * MIB, MIB))
        proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
        handle.trim(BLOCK_COUNT * MIB, 0)
        print_progress("the blocks are discarded")
        if wait_until(lambda: count_purged_records(cluster) >= BLOCK_COUNT / 2, TIMEOUT_SECONDS):
            return []
        return [f"{count_purged_records(cluster)} of {BLOCK_COUNT} tombstones were purged after {TIMEOUT_SECONDS} s"]


run_repeatedly(list_failures)
