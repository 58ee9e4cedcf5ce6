"""`group rebuild` gives the set of lost groups to each volume. No node may exit or exceed its quota for that.

The attached volumes take less than the catalog's limit. Two nodes are lost, and `group rebuild --yes` runs until the
first of about 30,000 groups have a majority. One copy of the set for each volume would exceed a quarter of a quota.

--version-4: QBLOCK_0_3_0 creates the cluster. The rebuild is refused until `upgrade finalize`.
--overfilled: QBLOCK_0_3_0 also runs the rebuild, which ends its nodes. They must start again after the upgrade.
"""

import http.client
import json
import os
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from separate_processes import GIB, MIB, Cluster, run_command, run_scenario, wait_until

QUOTA_BYTES, VOLUME_COUNT = 16 * MIB, 900
THREAD_COUNT = 16
TIMEOUT_SECONDS = 120
IS_OVERFILLED = "--overfilled" in sys.argv
IS_UPGRADED = IS_OVERFILLED or "--version-4" in sys.argv


def send_put_request(cluster, path, body=None):
    connection = http.client.HTTPConnection("localhost")
    with socket.socket(socket.AF_UNIX) as connection.sock:
        if connection.sock.connect_ex(f"{cluster.directory}/api-0/api.sock"):
            return False
        connection.request("PUT", path, body and json.dumps(body))
        response = connection.getresponse()
        content = response.read()
    assert response.status < 300 or response.status >= 500, content
    return response.status < 300


def put_volume(cluster, index):
    return send_put_request(cluster, f"/v1/volumes/v{index}", {"size_bytes": GIB})


def create_attached_volumes(cluster):
    cluster.run_qblock("credentials", "issue", "admin", "api-0", "--output", f"{cluster.directory}/api-0")
    cluster.settings["api-0"] = {"cluster": "."}
    cluster.update_settings("api-0", socket="api.sock")
    cluster.start_process("api-0")

    def create_volume(index):
        path = f"/v1/volumes/v{index}/attachments/gateway-0"
        assert wait_until(lambda: put_volume(cluster, index), TIMEOUT_SECONDS)
        assert wait_until(lambda: send_put_request(cluster, path), TIMEOUT_SECONDS)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(create_volume, range(VOLUME_COUNT)))


def list_exited_nodes(cluster):
    return [name for name, process in cluster.processes.items() if "node" in name and process.poll() is not None]


def repeat_command(cluster, *arguments):
    assert wait_until(lambda: cluster.run_qblock(*arguments, check=False).returncode == 0, TIMEOUT_SECONDS), arguments


def lose_two_nodes(cluster):
    for name in ("node-0", "node-1"):
        cluster.stop_process(name, signal.SIGKILL)
    cluster.add_node("node-4", QUOTA_BYTES)
    cluster.start_process("node-4")
    assert wait_until(lambda: cluster.get_health()[0] == "unavailable", 90), cluster.get_health()
    # The removal is refused until the leader counts both nodes as down.
    repeat_command(cluster, "node", "remove", "node-0", "node-1", "--force")


def upgrade_processes(cluster):
    cluster.binary = os.environ["QBLOCK"]
    for name in list(cluster.processes):
        cluster.restart_process(name)


def run_rebuild(cluster, is_finished):
    """Repeats the command after each failure, as documented, and kills it once `is_finished` is true."""
    arguments = [cluster.binary, "group", "rebuild", "--yes", "--cluster", cluster.admin_directory]
    commands = []

    def poll_rebuild():
        if not commands or commands[-1].poll():
            commands.append(subprocess.Popen(arguments, stdout=subprocess.DEVNULL))
        return is_finished()

    try:
        return wait_until(poll_rebuild, TIMEOUT_SECONDS)
    finally:
        commands[-1].kill()
        commands[-1].wait()


def iter_rebuild_failures(cluster):
    lost_count = wait_until(lambda: len(cluster.get_json("group", "rebuild").get("groups", [])), TIMEOUT_SECONDS)

    def has_progress():
        return 0 < len(cluster.get_json("group", "rebuild").get("groups", [])) < lost_count - 50

    if not run_rebuild(cluster, lambda: list_exited_nodes(cluster) or has_progress()):
        yield "group rebuild has made no progress"
    # The reply to a repeated creation waits until two nodes have stored the leader's whole state.
    if not wait_until(lambda: list_exited_nodes(cluster) or put_volume(cluster, 0), TIMEOUT_SECONDS):
        yield "the nodes have not stored the state"
    for name in list_exited_nodes(cluster):
        yield f"{name} exited: {cluster.read_log(name).splitlines()[-1]}"
    for name in ("node-2", "node-3", "node-4"):
        used_bytes = int(run_command("du", "-sB1", f"{cluster.directory}/{name}/data", check=False).stdout.split()[0])
        if used_bytes > QUOTA_BYTES:
            yield f"{name} exceeds its quota with used_bytes={used_bytes}"


def list_failures():
    binary = os.environ["QBLOCK_0_3_0"] if IS_UPGRADED else None
    with Cluster(node_count=4, quota=QUOTA_BYTES, group_count=65536, binary=binary) as cluster:
        cluster.start_all_processes()
        create_attached_volumes(cluster)
        lose_two_nodes(cluster)
        if IS_OVERFILLED:
            assert run_rebuild(cluster, lambda: list_exited_nodes(cluster)), "no node of release 0.3.0 has exited"
            upgrade_processes(cluster)
            if failures := list(iter_rebuild_failures(cluster)):
                return failures
        elif IS_UPGRADED:
            upgrade_processes(cluster)

            def is_refused():
                return "upgrade finalize" in cluster.run_qblock("group", "rebuild", "--yes", check=False).stderr

            if not wait_until(is_refused, TIMEOUT_SECONDS):
                return ["group rebuild does not ask for `upgrade finalize`"]
        if IS_UPGRADED:
            repeat_command(cluster, "upgrade", "finalize", "--yes")
        if failures := list(iter_rebuild_failures(cluster)):
            return failures
        status = wait_until(lambda: (status := cluster.get_json("status")).get("catalog_bytes") and status, 60)
        is_full = status["catalog_bytes"] > status["catalog_limit_bytes"]
        return [f"catalog_bytes={status['catalog_bytes']} exceeds the limit"] if is_full else []


run_scenario(list_failures)
