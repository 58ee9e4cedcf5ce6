"""Commands must succeed after the leader has stopped accepting connections, although its established ones work.

Default: a firewall drops new connections to its port.
--expired: its certificate expires.
"""

import os
import sys

from controller_faults import add_firewall_rules, fetch_controllers, get_port, list_controllers, wait_for_volume_creation
from separate_processes import Cluster, enter_namespaces, run_scenario, wait_until


def expire_certificate(cluster, name):
    output_directory = f"{cluster.directory}/expiring"
    cluster.run_qblock("credentials", "issue", "controller", name, "--lifetime", "20s", "--output", output_directory)
    os.replace(f"{output_directory}/identity.pem", f"{cluster.directory}/{name}/identity.pem")


def list_failures():
    with Cluster(gateway_count=0) as cluster:
        cluster.start_all_processes()
        leader = list_controllers(cluster)[0]
        if "--expired" in sys.argv:
            expire_certificate(cluster, leader["name"])
        else:
            add_firewall_rules([f"tcp dport {get_port(leader)} tcp flags & (syn|ack) == syn drop"])

        def has_other_leader():
            return (controllers := fetch_controllers(cluster)) and controllers[0]["name"] != leader["name"]

        if not wait_until(has_other_leader, 80):
            return [f"no controller has replaced {leader['name']} within 80 s"]
        return wait_for_volume_creation(cluster, 60)


enter_namespaces("--net")
run_scenario(list_failures)
