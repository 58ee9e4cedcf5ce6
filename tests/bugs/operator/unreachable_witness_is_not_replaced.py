"""One node's failure must not stop writes after a node was added that sends heartbeats but accepts no connection.

Three hosts get such a fourth, which can become every node's witness. node-0 is then killed.
"""

import os
import signal

import nbd
from separate_processes import MIB, Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(3, "64M", group_count=16) as cluster:
        cluster.start_all_processes()
        volume = cluster.create_volume("disk", MIB)
        cluster.add_node("node-3", "64M")
        cluster.update_settings("node-3", advertise=f"{cluster.ip_address}:{cluster.allocate_port()}")
        cluster.start_process("node-3")

        def is_unreachable_witness():
            nodes = cluster.get_json("node", "list")
            is_down = any((node["name"], node["state"]) == ("node-3", "down") for node in nodes)
            return is_down and sum("node-3" in node["witnesses"] for node in nodes) == 3

        assert wait_until(is_unreachable_witness, 120), cluster.get_json("node", "list")
        cluster.stop_process("node-0", signal.SIGKILL)
        try:
            volume.write_range(0, os.urandom(MIB))
        except nbd.Error as error:
            return [f"a write got {error.errno}"]
        return volume.list_failures()


run_scenario(list_failures)
