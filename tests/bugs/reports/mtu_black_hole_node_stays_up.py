"""Checks that a node behind a switch port with a smaller MTU does not count as a working member.

All links have an MTU of 9000. Packets above 1500 bytes from and to node-1 are dropped without ICMP. After 75 s
(5 grace periods, and more than the 60 s for a slow node), `maintenance check` must refuse to stop node-2, or that
stop must cause no I/O error. `status` must name node-1 whenever it is a member that is not up, its replacement must
have begun, and its groups must then move without a pause of 30 s.
--control drops all packets of node-1 instead.
"""

from scenario_support import BLOCK_BYTES, IsolatedCluster, MIB, Workload, run_scenario, signal, time, wait_until


def wait_while_groups_move(fetch_node):
    def count_groups():
        return fetch_node()["group_count"]

    while group_count := count_groups():
        if not wait_until(lambda previous_count=group_count: count_groups() < previous_count, 30):
            return


def check_product(is_control):
    with IsolatedCluster("--nodes", 5, "--quota", "128MiB") as cluster:
        cluster.run_qblock("config", "set", "replacement_grace_period", "15s")
        workload = Workload("quickstart", 32 * MIB)
        workload.start_threads(8, ("read", "write"), (BLOCK_BYTES,), 0.05)
        cluster.drop_packets("node-1", "" if is_control else "meta length > 1500")
        # A dead node without groups is no reason, so the reasons are sampled while node-1 has groups.
        naming_results = []

        def fetch_node():
            status = cluster.get_json("status")
            node = next(node for node in status["nodes"] if node["name"] == "node-1")
            if node["state"] != "up" and node["group_count"]:
                naming_results.append(any("node-1" in reason for reason in status["reasons"]))
            return node

        if wait_until(lambda: fetch_node()["state"] == "dead", 75):
            wait_while_groups_move(fetch_node)
        print(cluster.run_qblock("status").stdout)
        node = fetch_node()
        is_named = bool(naming_results) and all(naming_results)
        is_approved = cluster.run_qblock("maintenance", "check", "--host", "node-2", check=False).returncode == 0
        if is_approved:
            cluster.run_qblock("maintenance", "hold", "--host", "node-2", "--duration", "10min")
            cluster.stop_process("node-2", signal.SIGTERM)
            time.sleep(3)
        workload.stop_threads()
        cluster.set_packet_rules([])
        failures = workload.list_failures()
        return (
            is_named and node["state"] != "up" and not node["group_count"] and not failures,
            f"node-1 has state={node['state']}, group_count={node['group_count']}, is_named={is_named}; is_approved={is_approved}; failures={failures}",
        )


run_scenario(check_product)
