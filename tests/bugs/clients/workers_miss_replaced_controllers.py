#!/usr/bin/env python3
"""Two followers are replaced as docs/operate.md describes, and the leader later fails. Two controllers remain healthy.

A running gateway must keep its volume, also across a snapshot. --remove: the leader is replaced too, so nothing fails.
--control: the gateway restarts after the replacements.
"""

import json
import os
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until


def list_controllers(cluster):
    return json.loads(cluster.run_qblock("controller", "list", "--json").stdout)


def replace_controller(cluster, old_name, index):
    name, directory = f"controller-{index}", f"{cluster.directory}/new-controller-{index}"
    cluster.run_qblock("credentials", "issue", "controller", name, "--output", directory)
    command = f"controller run --cluster {directory} --data {directory}/data --advertise 127.0.0.1:{7000 + index}"
    cluster.clients.append(subprocess.Popen([os.environ["QBLOCK"], *command.split()], stderr=subprocess.DEVNULL))

    def is_follower():
        lines = cluster.run_qblock("controller", "list").stdout.splitlines()
        return any(name in line and "follower" in line for line in lines)

    wait_until(is_follower)
    cluster.run_qblock("controller", "remove", old_name)


def test_replacement():
    with LocalCluster(gateway_count=1) as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        controllers = sorted(list_controllers(cluster), key=lambda item: item["is_leader"])
        for index, item in enumerate(controllers[: 3 if "--remove" in sys.argv else 2]):
            replace_controller(cluster, item["name"], 3 + index)
            cluster.send_signal(item["name"], signal.SIGTERM)
        time.sleep(11)
        if IS_CONTROL:
            cluster.restart_gateway(0)
        error = guest.run_command("write -P 1 0 64k")
        cluster.send_signal(controllers[2]["name"], signal.SIGKILL)
        time.sleep(6)
        cluster.run_qblock("snapshot", "create", "quickstart@nightly")
        error = error or guest.run_command("write -P 2 0 64k")
        print(cluster.run_qblock("status").stdout)
        return bool(error), f"with a healthy majority of controllers, the guest's write has error={error}"


enter_network_namespace()
run_test(test_replacement)
