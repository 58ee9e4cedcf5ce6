"""A gateway with a reading guest is restarted with SIGTERM, and then reaches neither the controllers nor node-1.

With --attached, the guest uses an attachment ID.
With --admin, it is not restarted during the fault, but has an administrator's certificate.
Expected (docs/operate.md): "A gateway with open volumes that does not report makes it fail".
With --control, the gateway has its own certificate and keeps running. Requires root.
"""

import shutil
import signal
import sys
import time

import nbd
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


def open_volume(export_name):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd://127.0.0.1:{NBD_PORT}/{export_name}")
    return handle


def wait_for_approval(cluster, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while (check := cluster.run_qblock("maintenance", "check", "--host", "node-0", check=False)).returncode:
        assert time.monotonic() < deadline, f"the check fails without a fault: {check.stderr}"
        time.sleep(0.5)


def check_product(is_control):
    is_admin = "--admin" in sys.argv
    is_restarted = not is_control and not is_admin
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--groups", 16) as cluster:
        if is_admin:
            cluster.stop_process("gateway-0", signal.SIGTERM)
            shutil.copy(f"{cluster.directory}/identity.pem", f"{cluster.directory}/gateway-0/identity.pem")
            cluster.start_process("gateway-0")
            cluster.wait_until_healthy()
        export_name = "quickstart"
        if "--attached" in sys.argv:
            export_name = cluster.get_json("volume", "attach", "quickstart", "--gateway", "gateway-0")["export_name"]
        handle = open_volume(export_name)
        handle.pwrite(b"x" * 4096, 0)
        wait_for_approval(cluster)
        time.sleep(2)
        if is_restarted:
            cluster.stop_process("gateway-0", signal.SIGTERM)
        cluster.set_link_rules([("gateway-0", name) for name in [*cluster.list_names("controller"), "node-1"]])
        if is_restarted:
            cluster.start_process("gateway-0")
        time.sleep(22)
        if is_restarted:
            handle = open_volume(export_name)
        assert handle.pread(4096, 0) == b"x" * 4096
        print(cluster.run_qblock("volume", "list").stdout, cluster.get_json("status")["health"])
        check = cluster.run_qblock("maintenance", "check", "--host", "node-0", check=False)
        if check.returncode:
            return True, check.stderr.strip()
        cluster.stop_process("node-0", signal.SIGTERM)
        try:
            handle.pread(4096, 8 << 20)
            if is_admin:
                handle.pwrite(b"y" * 4096, 0)
        except nbd.Error as error:
            return False, f"after the approved stop: {error}"
        return True, "the guest saw no error"


run_reproduction(check_product)
