"""After a power loss, one partner with a slow link does not keep the other nodes from voting.

Four nodes with the default of 65,536 groups lose power. When they start, connections to node-3 have a round trip of
600 ms. The other three form a majority of every group, so a read must succeed (docs/guarantees.md, promise 3).

With --control node-3 stays down, and the read takes about 1 s.
"""

import glob
import os
import signal
import sys
import time

from delay_proxy import DelayProxy
from guest_requests import describe_failure, start_read
from separate_processes import MIB, Cluster, print_progress, run_scenario

ROUND_TRIP_SECONDS, TIMEOUT_SECONDS, ATTEMPT_COUNT = 0.6, 25, 8


def simulate_power_loss(cluster):
    for name in cluster.list_names("node"):
        cluster.processes[name].kill()
    for name in cluster.list_names("node"):
        cluster.stop_process(name, signal.SIGKILL)
        for path in glob.glob(f"{cluster.directory}/{name}/runtime/*"):
            os.remove(path)


def list_failures():
    with Cluster(node_count=4, group_count=65536) as cluster:
        node_names, proxy = cluster.list_names("node"), DelayProxy(cluster)
        for name in node_names:
            cluster.update_settings(name, runtime_directory=f"{cluster.directory}/{name}/runtime")
        cluster.update_settings("node-3", advertise=proxy.add_listener("node-3"))
        cluster.start_all_processes()
        model = cluster.create_volume("disk", 8 * MIB)
        # A partner that does not listen yet counts as down, so its effect depends on the order of the starts.
        for attempt_index in range(ATTEMPT_COUNT):
            print_progress(f"{attempt_index=}")
            time.sleep(4)
            simulate_power_loss(cluster)
            proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
            for name in node_names[:3] if "--control" in sys.argv else node_names:
                cluster.start_process(name)
            if failure := describe_failure(model.handle, start_read(model.handle, 0, 8 * MIB), TIMEOUT_SECONDS):
                return [f"three of four nodes have direct links, but a read got {failure}"]
            proxy.delay_seconds = 0
            cluster.start_all_processes()
            model.write_range(0, os.urandom(8 * MIB))
        return []


run_scenario(list_failures)
