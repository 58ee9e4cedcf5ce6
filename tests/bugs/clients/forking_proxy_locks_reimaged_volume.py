#!/usr/bin/env python3
"""Guests reach the Unix socket through a forking proxy (socat). The gateway restarts with SIGTERM under an idle guest, which
is then killed. The volume is reimaged: deleted and created again. A new guest starts.

Expected (N7, journal/bugs/forking-proxy-admits-stale-guest.md): it works, at the latest after `volume unlock`. --control: no proxy.
--socat: the gateway knows the proxy's command name.
"""

import os
import subprocess
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, QemuIo, run_test, wait_until
from tcp_guest import get_unknown_proxy


def start_proxy(cluster):
    socket_path = f"{cluster.directory}/proxy.sock"
    command = [get_unknown_proxy(cluster), f"UNIX-LISTEN:{socket_path},fork", f"UNIX-CONNECT:{cluster.get_socket_path(0)}"]
    cluster.clients.append(subprocess.Popen(command))
    wait_until(lambda: os.path.exists(socket_path))
    return socket_path


def test_reimage():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        socket_path = cluster.get_socket_path(0) if IS_CONTROL else start_proxy(cluster)
        old_guest = QemuIo(socket_path, "quickstart")
        old_guest.check_command("write -P 1 0 4k")
        cluster.restart_gateway(0)
        old_guest.kill_process()
        for process in cluster.clients:
            children_path = Path(f"/proc/{process.pid}/task/{process.pid}/children")
            wait_until(lambda path=children_path: not path.read_text())
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        errors = []
        for _ in range(3):
            cluster.run_qblock("volume", "unlock", "quickstart")
            guest = QemuIo(socket_path, "quickstart")
            errors += [guest.run_command("read 0 4k"), guest.run_command("write 0 4k")]
            guest.process.communicate(b"quit\n")
            time.sleep(1)
            cluster.restart_gateway(0)
        return any(errors), f"three new guests, each after an unlock and a gateway restart: {errors=}"


run_test(test_reimage)
