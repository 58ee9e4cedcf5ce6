"""Checks that a node that is killed shortly after every start is replaced.

node-1 is killed 0.4 s after each start, before it votes, and restarted after 2 s as by its systemd unit. It must
leave all groups within 5 grace periods. --control does not restart it.
"""

from scenario_support import IsolatedCluster, MIB, Workload, run_scenario, time

GRACE_SECONDS = 15


def check_product(is_control):
    with IsolatedCluster("--nodes", 4, "--quota", "64MiB") as cluster:
        cluster.run_qblock("config", "set", "replacement_grace_period", f"{GRACE_SECONDS}s")
        cluster.stop_process("node-1")
        workload, deadline = Workload("quickstart", 16 * MIB), time.monotonic() + 5 * GRACE_SECONDS
        while (node := cluster.get_node_status("node-1"))["group_count"] and time.monotonic() < deadline:
            time.sleep(2)
            if not is_control:
                cluster.start_process("node-1")
                time.sleep(0.4)
                cluster.stop_process("node-1")
        report, failures = cluster.get_json("fsck"), workload.list_failures()
        return not (node["group_count"] and report["under_replicated_count"]) and not failures, (
            f"node-1 has state={node['state']}, group_count={node['group_count']}, used_bytes={node['used_bytes']}; "
            f"{report['under_replicated_count']} of {report['block_count']} blocks lack a copy; failures={failures}"
        )


run_scenario(check_product)
