"""A leader that no other host can connect to must hand over, also while `qblock status` is repeated on its own host.

A firewall drops new connections to the leader, except from group 61000, which stands for its own host. --control: no `status` runs there.
"""

import sys
import threading

from controller_faults import add_firewall_rules, get_port, list_controllers, wait_for_volume_creation
from separate_processes import Cluster, enter_namespaces, print_progress, run_scenario

LOCAL_GROUP_ID = 61000


def list_failures():
    with Cluster(gateway_count=0, group_count=16) as cluster:
        cluster.start_all_processes()
        leader = list_controllers(cluster)[0]
        add_firewall_rules([f"meta skgid != {LOCAL_GROUP_ID} tcp dport {get_port(leader)} tcp flags & (syn|ack) == syn drop"])
        stop_event, outputs = threading.Event(), []

        def poll_status():
            while not stop_event.wait(2) and "--control" not in sys.argv:
                outputs.append(cluster.run_qblock("status", check=False, group=LOCAL_GROUP_ID).stdout)

        thread = threading.Thread(target=poll_status)
        thread.start()
        failures = wait_for_volume_creation(cluster, 25)
        stop_event.set()
        thread.join()
        print_progress("local status:", [output[:200] for output in outputs[-1:]])
        return failures


enter_namespaces("--net")
run_scenario(list_failures)
