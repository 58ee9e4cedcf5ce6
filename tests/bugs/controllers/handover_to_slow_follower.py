"""A leader that accepts no connection must hand over although the controllers' disks are slow.

The followers get 600 ms per sync, and a firewall drops new connections to the leader.
--control: no disk is slow.
"""

import contextlib
import sys

from controller_faults import add_firewall_rules, get_port, inject_into_system_calls, list_controllers, wait_for_volume_creation
from separate_processes import Cluster, enter_namespaces, print_progress, run_scenario, wait_until

LEADER_LINE = "this controller is the leader"


def list_failures():
    with Cluster(gateway_count=0, group_count=16) as cluster, contextlib.ExitStack() as stack:
        cluster.start_all_processes()
        leader, *followers = list_controllers(cluster)
        print_progress([(info["name"], info["raft_id"]) for info in [leader, *followers]])
        injection = "delay_exit=600ms"
        for info in [] if "--control" in sys.argv else followers:
            stack.enter_context(inject_into_system_calls(cluster.processes[info["name"]], "fdatasync", injection))

        def count_terms(infos):
            return sum(cluster.read_log(info["name"]).count(LEADER_LINE) for info in infos)

        leader_count, follower_count = count_terms([leader]), count_terms(followers)
        add_firewall_rules([f"tcp dport {get_port(leader)} tcp flags & (syn|ack) == syn drop"])
        is_replaced = wait_until(lambda: count_terms(followers) > follower_count, 50)
        reelection_count = count_terms([leader]) - leader_count
        print_progress(f"{is_replaced=} {reelection_count=}")
        if not is_replaced:
            return [f"the leader that accepts no connection still leads after 50 s, {reelection_count=}"]
        return wait_for_volume_creation(cluster, 30)


enter_namespaces("--net")
run_scenario(list_failures)
