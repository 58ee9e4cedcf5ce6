"""A node restarts, and is drained and removed within a minute.

Expected: no reason for the health names it afterwards. A failed link would be reported after 10 to 14 s.
"""

from separate_processes import Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(node_count=4, quota="32M") as cluster:

        def wait_for_state(expected):
            def has_state():
                return any(node["name"] == "node-3" and node["state"] == expected for node in cluster.get_json("node", "list"))

            assert wait_until(has_state, 90), f"node-3 is not {expected}"

        cluster.start_all_processes()
        cluster.stop_process("node-3")
        wait_for_state("down")
        cluster.start_process("node-3")
        cluster.wait_until_healthy()
        cluster.run_qblock("node", "drain", "node-3")
        wait_for_state("drained")
        cluster.run_qblock("node", "remove", "node-3")
        return wait_until(lambda: [reason for reason in cluster.get_health()[1] if "node-3" in reason], 30) or []


run_scenario(list_failures)
