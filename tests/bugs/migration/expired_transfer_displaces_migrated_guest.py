#!/usr/bin/env python3
"""Promise: the hook transfers the volume or stops the migration, and the migrated guest can write.

Trigger: by bare name, QEMU connects 11 s after the hook's `start` call, as behind a slow later hook.
--control: it connects after 2 s.
"""

import sys
import time

from libvirt_hook import run_hook
from qemu_io import QemuIo
from separate_processes import Cluster, print_progress, run_scenario


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        source = QemuIo(cluster.get_socket_path(0), "disk")
        source.check_command("write -P 1 0 64k")
        result = run_hook(cluster, 1, ["disk"])
        result.check_returncode()
        run_hook(cluster, 1, ["disk"], "start", result.stdout or None).check_returncode()
        time.sleep(2 if "--control" in sys.argv else 11)
        try:
            destination = QemuIo(cluster.get_socket_path(1), "disk")
        except ConnectionError:
            return []  # The migration fails, and the source continues.
        source.check_command("write -P 2 0 64k")
        print_progress("first write on the destination:", destination.run_command("write -P 3 0 64k") or "acknowledged")
        source.close()
        run_hook(cluster, 0, ["disk"], "release").check_returncode()
        time.sleep(2)
        error = destination.run_command("write -P 3 0 64k")
        claims = cluster.get_json("volume", "info", "disk")["claims"]
        return [f"the only guest cannot write after its migration: {error}; {claims=}"] if error else []


run_scenario(list_failures)
