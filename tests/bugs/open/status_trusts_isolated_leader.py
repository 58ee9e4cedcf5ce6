"""`status` says that no group has a majority while all nodes run and all I/O works.

The three controllers reach each other, but no node or gateway. The command reaches every process. Health must not be
`unavailable`, which means that a group has no majority (docs/cli.md#status). Requires nftables.
"""

import os

from separate_processes import MIB, Cluster, run_command, run_scenario, wait_until

CONTROLLER_GROUP_ID, OTHER_GROUP_ID = 40000, 40001


def format_ports(cluster, role):
    return ",".join(cluster.settings[name]["listen"].rsplit(":", 1)[1] for name in cluster.list_names(role))


def list_failures():
    with Cluster(node_count=5, quota="64M") as cluster:
        for name in cluster.list_names():
            cluster.start_process(name, group=CONTROLLER_GROUP_ID if name.startswith("controller") else OTHER_GROUP_ID)
        cluster.wait_until_healthy()
        model = cluster.create_volume("guest", 8 * MIB)
        rules = (
            f"meta skgid {OTHER_GROUP_ID} tcp dport {{{format_ports(cluster, 'controller')}}} drop\n"
            f"meta skgid {CONTROLLER_GROUP_ID} tcp dport {{{format_ports(cluster, 'node')}}} drop\n"
        )
        ruleset = f"table inet faults {{\nchain cuts {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
        run_command("nft", "-f", "-", input=ruleset)
        if not wait_until(lambda: cluster.get_health()[0] == "unavailable", 90):
            return []
        for offset in range(0, 8 * MIB, MIB):
            model.write_range(offset, os.urandom(4096))
        return model.list_failures() or ["all I/O works, but health is unavailable"]


run_scenario(list_failures)
