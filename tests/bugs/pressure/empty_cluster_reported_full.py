"""`status` reports an almost empty cluster as `full` if its nodes' quotas exceed their shared filesystem.

Three nodes with a quota of 16 GiB share a tmpfs of 24 GiB, of which they use about 1 GiB. A guest writes 1 MiB. Health
may be `full` only if a node has refused a write, or has less than 2 MiB for new blocks (docs/cli.md#status).

--control uses a filesystem of 64 GiB.
"""

import sys
import tempfile

from separate_processes import MIB, Cluster, run_command, run_scenario, wait_until

FILESYSTEM_SIZE = "64G" if "--control" in sys.argv else "24G"


def list_failures():
    with Cluster(quota="16G") as cluster:
        mount_point = tempfile.mkdtemp(dir=cluster.directory)
        run_command("mount", "-t", "tmpfs", "-o", f"size={FILESYSTEM_SIZE}", "tmpfs", mount_point)
        cluster.mount_points.append(mount_point)
        for name in cluster.list_names("node"):
            cluster.update_settings(name, data=f"{mount_point}/{name}")
        for name in cluster.list_names():
            cluster.start_process(name)

        def has_started():
            status = cluster.get_json("status")
            return status.get("gateways") and status["health"] in ("ok", "full")

        assert wait_until(has_started, 120), f"the cluster has not started: {cluster.get_health()}"
        cluster.create_volume("disk", MIB).close_connection()
        if not wait_until(lambda: cluster.get_health()[0] == "full", 60):
            return []
        cluster.create_volume("new", 8 * MIB)
        return ["health was full with 1 MiB stored, and new writes succeeded"]


run_scenario(list_failures)
