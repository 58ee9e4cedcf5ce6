"""A request whose groups have a majority waits for an unrelated write to a group that has none.

Two nodes are paused, and a write to one of their groups waits. It may delay only later writes to its own blocks
(docs/client.md). The request under test must succeed within 25 s, which allows for a hand-over's drain timeout of 10 s.

By default that request is a trim of 33 MiB. With --multi-attach it is a write on another gateway.
--control omits the waiting write.
"""

import itertools
import signal
import sys

from guest_requests import describe_failure, open_attachment, start_write, write_stripes
from preconditions import PreconditionError, repeat_setup
from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, wait_until

IS_MULTI_ATTACH = "--multi-attach" in sys.argv
NODE_COUNT, REQUEST_STRIPE_COUNT, STRIPE_COUNT = (6, 1, 16) if IS_MULTI_ATTACH else (12, 33, 96)
MAX_PAUSED_COUNT = 0 if IS_MULTI_ATTACH else 1
TIMEOUT_SECONDS = 25


def select_nodes(cluster):
    """Returns a stripe's index, and two of its members that share no group of the request under test."""

    def get_replica_set(stripe_index):
        return set(cluster.get_json("block", "locate", "disk", stripe_index * 16)["replica_set"])

    request_sets = [get_replica_set(index) for index in range(REQUEST_STRIPE_COUNT)]
    for stripe_index in range(REQUEST_STRIPE_COUNT + 1, STRIPE_COUNT):
        for names in itertools.combinations(get_replica_set(stripe_index), 2):
            if not any(len(members.intersection(names)) > MAX_PAUSED_COUNT for members in request_sets):
                return stripe_index, names
    raise PreconditionError("each pair of partners shares a group of the request")


@repeat_setup
def list_failures():
    with Cluster(node_count=NODE_COUNT, quota="32M", gateway_count=1 + IS_MULTI_ATTACH) as cluster:
        cluster.start_all_processes()
        options = ["--multi-attach"] * IS_MULTI_ATTACH
        cluster.run_qblock("volume", "create", "disk", "--size", STRIPE_COUNT * MIB, *options)
        handles = [open_attachment(cluster, "disk", index) for index in range(1 + IS_MULTI_ATTACH)]
        for handle in reversed(handles):
            write_stripes(handle, range(0, STRIPE_COUNT * MIB, MIB))
        stripe_index, names = select_nodes(cluster)
        for name in names:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        if "--control" not in sys.argv:
            start_write(handles[0], stripe_index * MIB)
        # The gateway starts a connection's requests in order.
        write_stripes(handles[0], [0])
        wait_until(lambda: cluster.get_health()[0] == "unavailable", 15)
        if IS_MULTI_ATTACH:
            request, cookie = "the other gateway's write", start_write(handles[1], 0)
        else:
            request, cookie = "the trim", handles[0].aio_trim(REQUEST_STRIPE_COUNT * MIB, 0)
        failure = describe_failure(handles[-1], cookie, TIMEOUT_SECONDS)
        return [f"{request} got {failure}"] if failure else []


run_repeatedly(list_failures)
