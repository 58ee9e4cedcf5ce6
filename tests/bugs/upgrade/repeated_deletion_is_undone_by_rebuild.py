"""The 404 of a repeated `DELETE` means that the deletion is complete (docs/api.md), also after a controller rebuild.

Trigger: the nodes are stopped while a volume is deleted into the trash. The controllers later lose their data.

Expected: the repetition stays retryable until the nodes are back, and the volume is absent after the rebuild.
"""

import shutil
import signal

from api_server import start_api_server
from separate_processes import Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(quota="64M", gateway_count=0, group_count=16) as cluster:
        cluster.start_all_processes()
        send_request = start_api_server(cluster, "api-0", "api")
        cluster.run_qblock("pool", "create", "office")
        cluster.run_qblock("pool", "set", "office", "--trash-retention", "7days")
        cluster.run_qblock("volume", "create", "disk", "--size", "1M", "--pool", "office")
        for name in cluster.list_names("node"):
            cluster.stop_process(name)
        statuses = [send_request("DELETE", "/volumes/disk?force=true") for _ in range(2)]
        if statuses != [503, 503]:
            return [f"no node has the deletion, and it got {statuses=}"]

        for name in cluster.list_names("node"):
            cluster.start_process(name)
        if not wait_until(lambda: send_request("DELETE", "/volumes/disk?force=true") == 404, 90):
            return ["the repetition does not get 404"]
        for name in cluster.list_names("controller"):
            cluster.stop_process(name, signal.SIGKILL)
            shutil.rmtree(f"{cluster.directory}/{name}/data")
        for name in cluster.list_names("controller"):
            cluster.start_process(name)
        if not wait_until(
            lambda: cluster.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 90
        ):
            raise RuntimeError("the rebuild has failed")
        return ["the volume is back"] if "disk" in cluster.run_qblock("volume", "list").stdout else []


run_scenario(list_failures)
