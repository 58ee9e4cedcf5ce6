"""A new node registers the address of a running node, and its quota counts although nothing can reach it.

Its configuration is a copy in which `advertise` was not changed. The registration must be refused.
"""

from separate_processes import Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(quota="32M", gateway_count=0) as cluster:
        cluster.start_all_processes()
        cluster.add_node("node-3", "32M", advertise=cluster.settings["node-0"]["advertise"])
        cluster.start_process("node-3")

        def is_registered():
            return any(node["name"] == "node-3" for node in cluster.get_json("status").get("nodes", []))

        wait_until(lambda: is_registered() or cluster.processes["node-3"].poll() is not None, 90)
        return ["node-3 has registered the address of node-0"] if wait_until(is_registered, 10) else []


run_scenario(list_failures)
