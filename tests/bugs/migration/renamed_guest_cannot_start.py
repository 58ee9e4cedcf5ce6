#!/usr/bin/env python3
"""Promise: the hook affects no other operation, and each refusal's stated remedy works.

Trigger: a guest migrates, does not write one of its disks, and stops. It starts again under another name.
--control: it keeps its name.
"""

import sys


from libvirt_hook import run_hook
from qemu_io import QemuIo
from separate_processes import Cluster, run_scenario


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        export_name = cluster.get_json("volume", "attach", "disk", "--gateway", "gateway-0")["export_name"]
        source = QemuIo(cluster.get_socket_path(0), export_name)
        source.check_command("write -P 1 0 64k")
        definition = run_hook(cluster, 1, [export_name]).stdout
        run_hook(cluster, 1, [export_name], "start", definition).check_returncode()
        destination = QemuIo(cluster.get_socket_path(1), export_name)
        destination.check_command("read -P 1 0 64k")
        source.close()
        run_hook(cluster, 0, [export_name], "release").check_returncode()
        destination.close()
        run_hook(cluster, 1, [export_name], "release").check_returncode()
        guest_name = "guest" if "--control" in sys.argv else "renamed"
        for _ in range(3):
            result = run_hook(cluster, 1, [export_name], "start", guest_name=guest_name)
            if result.returncode == 0:
                QemuIo(cluster.get_socket_path(1), export_name).check_command("write -P 2 0 64k")
                return []
            run_hook(cluster, 1, [export_name], "release", guest_name=guest_name)
            cluster.run_qblock("volume", "transfer", "disk", "--from", "gateway-0", "--to", "gateway-1")
        return [f"the only guest does not start, also after the advised command: {result.stderr.strip()}"]


run_scenario(list_failures)
