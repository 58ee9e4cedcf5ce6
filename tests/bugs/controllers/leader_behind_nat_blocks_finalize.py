"""`upgrade finalize` must succeed although no controller can connect to its own advertised address (a NAT without hairpinning).

QBLOCK_0_3_0 names the previous release. --control: no firewall rule.
"""

import os
import sys

from controller_faults import add_firewall_rules, get_port, list_controllers
from separate_processes import Cluster, enter_namespaces, print_progress, run_scenario, wait_until


def list_failures():
    previous_binary = os.environ["QBLOCK_0_3_0"]
    with Cluster(gateway_count=0, group_count=16, binary=previous_binary) as cluster:
        group_ids = {name: 61000 + index for index, name in enumerate(cluster.list_names("controller"))}
        cluster.start_all_processes()
        if "--control" not in sys.argv:
            add_firewall_rules(
                f"meta skgid {group_ids[info['name']]} tcp dport {get_port(info)} reject with tcp reset"
                for info in list_controllers(cluster)
            )
        cluster.binary = os.environ["QBLOCK"]
        for name in cluster.list_names():
            cluster.restart_process(name, group=group_ids.get(name))
        cluster.wait_until_healthy()
        results = []

        def finalize_upgrade():
            results.append(cluster.run_qblock("upgrade", "finalize", "--yes", check=False))
            return results[-1].returncode == 0

        is_finalized = wait_until(finalize_upgrade, 30)
        print_progress(f"{len(results)} attempts, health={cluster.get_health()}, leader={list_controllers(cluster)[0]['name']}")
        return [] if is_finalized else [f"after 30 s: {results[-1].stderr.strip()}"]


enter_namespaces("--net")
run_scenario(list_failures)
