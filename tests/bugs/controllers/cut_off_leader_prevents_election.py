"""Three connected controllers of five must elect a leader while the former one still reaches one of them."""

import signal

from controller_faults import add_firewall_rules, get_port, list_controllers, wait_for_volume_creation
from separate_processes import Cluster, enter_namespaces, run_scenario


def list_failures():
    with Cluster(controller_count=5, gateway_count=0) as cluster:
        group_ids = {name: 61000 + index for index, name in enumerate(cluster.list_names("controller"))}
        for name, group_id in group_ids.items():
            cluster.start_process(name, group=group_id)
        cluster.start_all_processes()
        leader, stopped, _, *cut_off_followers = list_controllers(cluster)
        cluster.stop_process(stopped["name"], signal.SIGKILL)
        add_firewall_rules(
            f"meta skgid {group_ids[source['name']]} tcp dport {get_port(target)} drop"
            for follower in cut_off_followers
            for source, target in [(leader, follower), (follower, leader)]
        )
        return wait_for_volume_creation(cluster, 60)


enter_namespaces("--net")
run_scenario(list_failures)
