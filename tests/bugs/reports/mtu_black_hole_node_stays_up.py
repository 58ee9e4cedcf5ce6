"""Checks that a node behind a switch port with a smaller MTU does not count as a working member.

All links have an MTU of 9000. Packets above 1500 bytes from and to node-1 are dropped without ICMP. After 75 s
(5 grace periods, and more than the 60 s for a slow node), `maintenance check` must refuse to stop node-2, or that
stop must cause no I/O error. `status` must name node-1, its replacement must have begun, and its groups must then move
without a pause of 30 s.
--control drops all packets of node-1 instead.
"""

from scenario_support import BLOCK_BYTES, IsolatedCluster, MIB, Workload, run_scenario, signal, time, wait_until


def wait_while_groups_move(cluster):
    def count_groups():
        return cluster.get_node_status("node-1")["group_count"]

    while group_count := count_groups():
        if not wait_until(lambda previous_count=group_count: count_groups() < previous_count, 30):
            return


def check_product(is_control):
    with IsolatedCluster("--nodes", 5, "--quota", "128MiB") as cluster:
        cluster.run_qblock("config", "set", "replacement_grace_period", "15s")
        workload = Workload("quickstart", 32 * MIB)
        workload.start_threads(8, ("read", "write"), (BLOCK_BYTES,), 0.05)
        cluster.drop_packets("node-1", "" if is_control else "meta length > 1500")
        if wait_until(lambda: cluster.get_node_status("node-1")["state"] == "dead", 75):
            wait_while_groups_move(cluster)
        print(status_text := cluster.run_qblock("status").stdout)
        is_named = any("node-1" in line for line in status_text.splitlines() if line.startswith("Reason"))
        node = cluster.get_node_status("node-1")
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
