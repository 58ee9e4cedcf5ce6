"""A drain never ends while another node cannot write its `witness` file.

node-1's credentials directory is read-only, and its data is elsewhere. All nodes run, and I/O works. After
`node drain node-0`, that node must become `drained`.

--control keeps the directory writable.
"""

import os
import sys

from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, run_command, wait_until

TIMEOUT_SECONDS = 40


def list_failures():
    with Cluster(node_count=4, quota="64M", group_count=64) as cluster:
        cluster.update_settings("node-1", data=f"{cluster.directory}/data-1")
        cluster.start_all_processes()
        model = cluster.create_volume("disk", 8 * MIB)
        if "--control" not in sys.argv:
            directory = f"{cluster.directory}/node-1"
            cluster.stop_process("node-1")
            run_command("mount", "--bind", directory, directory)
            cluster.mount_points.append(directory)
            run_command("mount", "-o", "remount,bind,ro", directory)
            cluster.start_process("node-1")

            def is_fault_reported():
                model.write_range(0, os.urandom(8 * MIB))
                return "witness" in str(cluster.get_health()[1])

            assert wait_until(is_fault_reported, 90), f"the file is not reported: {cluster.get_health()}"
        cluster.run_qblock("node", "drain", "node-0")

        def is_drained():
            return any(node["state"] == "drained" for node in cluster.get_json("status").get("nodes", []))

        if wait_until(is_drained, TIMEOUT_SECONDS):
            return model.list_failures()
        return [f"node-0 is not drained after {TIMEOUT_SECONDS} s"]


run_repeatedly(list_failures)
