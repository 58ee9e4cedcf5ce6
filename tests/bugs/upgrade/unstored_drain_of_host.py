"""A drain that no group can store exits with 1, and is in effect on every node of the host (docs/controllers.md)."""

from separate_processes import Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(node_count=4, quota="64M", gateway_count=0, group_count=16) as cluster:
        cluster.update_settings("node-3", host="host-node-2")
        cluster.start_all_processes()
        for name in cluster.list_names("node"):
            cluster.stop_process(name)
        result = cluster.run_qblock("node", "drain", "--host", "host-node-2", check=False)
        if result.returncode != 1 or "the change has taken effect" not in result.stderr:
            return [f"exit_code={result.returncode} {result.stderr}"]

        def are_both_drained():
            text = "".join(map(cluster.read_log, cluster.list_names("controller")))
            return all(f'"action":"node.drain","object":"{name}"' in text for name in ("node-2", "node-3"))

        return [] if wait_until(are_both_drained, 30) else ["the audit trail lacks the drain of one node"]


run_scenario(list_failures)
