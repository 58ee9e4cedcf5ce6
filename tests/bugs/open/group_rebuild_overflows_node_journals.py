"""`group rebuild` stores the set of lost groups in each volume, which overfills the catalog and ends every node.

The attached volumes take less than the catalog's limit. Two nodes are lost, and `group rebuild --yes` runs. The other
nodes must keep running. Small quotas lower the number of volumes that this takes, from 14,000 with 128 MiB.

--control has a tenth of the volumes.
"""

import http.client
import json
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from separate_processes import GIB, Cluster, run_scenario, wait_until

QUOTA, VOLUME_COUNT = "16M", 90 if "--control" in sys.argv else 900
THREAD_COUNT = 16


def create_attached_volumes(cluster):
    socket_path = f"{cluster.directory}/api-0/api.sock"
    cluster.run_qblock("credentials", "issue", "admin", "api-0", "--output", f"{cluster.directory}/api-0")
    cluster.settings["api-0"] = {"cluster": "."}
    cluster.update_settings("api-0", socket="api.sock")
    cluster.start_process("api-0")

    def send_put_request(path, body=None):
        connection = http.client.HTTPConnection("localhost")
        with socket.socket(socket.AF_UNIX) as connection.sock:
            if connection.sock.connect_ex(socket_path):
                return False
            connection.request("PUT", path, body and json.dumps(body))
            response = connection.getresponse()
            content = response.read()
        assert response.status < 300 or response.status >= 500, content
        return response.status < 300

    def create_volume(index):
        assert wait_until(lambda: send_put_request(f"/v1/volumes/v{index}", {"size_bytes": GIB}), 120)
        assert wait_until(lambda: send_put_request(f"/v1/volumes/v{index}/attachments/gateway-0"), 120)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(create_volume, range(VOLUME_COUNT)))


def list_exited_nodes(cluster):
    return [name for name, process in cluster.processes.items() if "node" in name and process.poll() is not None]


def list_failures():
    with Cluster(node_count=4, quota=QUOTA, group_count=65536) as cluster:
        cluster.start_all_processes()
        create_attached_volumes(cluster)
        for name in ("node-0", "node-1"):
            cluster.stop_process(name, signal.SIGKILL)
        cluster.add_node("node-4", QUOTA)
        cluster.start_process("node-4")
        assert wait_until(lambda: cluster.get_health()[0] == "unavailable", 90), cluster.get_health()
        # The removal is refused until the leader counts both nodes as down.
        arguments = ["node", "remove", "node-0", "node-1", "--force"]
        assert wait_until(lambda: cluster.run_qblock(*arguments, check=False).returncode == 0, 60)
        arguments = ["group", "rebuild", "--yes", "--cluster", cluster.admin_directory]
        command = subprocess.Popen([cluster.binary, *arguments], stdout=subprocess.DEVNULL)
        try:
            wait_until(lambda: list_exited_nodes(cluster) or command.poll() is not None, 240)
            names = wait_until(lambda: list_exited_nodes(cluster), 30)
        finally:
            command.kill()
            command.wait()
        if names:
            return [f"{names[0]} exited: {cluster.read_log(names[0]).splitlines()[-1]}"]
        return [f"group rebuild exited with {command.returncode}"] if command.returncode else []


run_scenario(list_failures)
