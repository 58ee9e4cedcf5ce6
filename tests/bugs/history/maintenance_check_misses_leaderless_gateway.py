"""A gateway reaches neither the controllers nor node-1, and the leader has no evidence that it runs.

It has restarted after a clean stop, and its attached guest has yet to reconnect.
With --copy, it has the certificate of another gateway, which keeps reporting.
Expected: `maintenance check --host node-0` fails, and succeeds once the links are back. Requires root.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

import nbd
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

# Exceeds the time for which the leader awaits a gateway that has stopped reporting.
SILENCE_SECONDS = 22


def open_export(port, export_name):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd://127.0.0.1:{port}/{export_name}")
    return handle


def check_stop(cluster):
    return cluster.run_qblock("maintenance", "check", "--host", "node-0", check=False)


def wait_for_approval(cluster, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while (check := check_stop(cluster)).returncode:
        assert time.monotonic() < deadline, f"the check fails without a fault: {check.stderr}"
        time.sleep(0.5)


def start_gateway_copy(cluster, name, port):
    shutil.copytree(
        f"{cluster.directory}/gateway-0", f"{cluster.directory}/{name}", ignore=shutil.ignore_patterns("*.sock")
    )
    config_path = Path(cluster.directory, name, "config.toml")
    config_path.write_text(config_path.read_text().replace("gateway-0", name).replace(f":{NBD_PORT}", f":{port}"))
    cluster.names.append(name)
    cluster.ports[name] = port
    cluster.set_link_rules([])
    cluster.start_process(name)
    cluster.wait_until_healthy()


def check_product(_):
    is_copy = "--copy" in sys.argv
    name, port = ("gateway-1", NBD_PORT + 1) if is_copy else ("gateway-0", NBD_PORT)
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--groups", 16) as cluster:
        if is_copy:
            start_gateway_copy(cluster, name, port)
        export_name = cluster.get_json("volume", "attach", "quickstart", "--gateway", "gateway-0")["export_name"]
        open_export(port, export_name).pwrite(b"x" * 4096, 0)
        wait_for_approval(cluster)
        if not is_copy:
            cluster.stop_process(name, signal.SIGTERM)
        cluster.set_link_rules([(name, target) for target in [*cluster.list_names("controller"), "node-1"]])
        if not is_copy:
            cluster.start_process(name)
        time.sleep(SILENCE_SECONDS)

        check = check_stop(cluster)

        handle = open_export(port, export_name)
        assert handle.pread(4096, 0) == b"x" * 4096
        if check.returncode == 0:
            return False, f"the stop is approved, although {name} serves its guest from node-0 and node-2"
        cluster.set_link_rules([])
        wait_for_approval(cluster)
        return True, check.stderr.strip()


run_reproduction(check_product)
