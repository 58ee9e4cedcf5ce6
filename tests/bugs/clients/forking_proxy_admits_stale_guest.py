#!/usr/bin/env python3
"""A guest reaches gateway-0's Unix socket through a proxy that forks for each connection (socat). The gateway is
killed, a replacement writes on gateway-1 and stops, and the gateway restarts.

Expected (B1, docs/nbd.md#who-may-write): the stale guest gets EPERM. --control: no proxy.
--exec: the proxy executes a program for each connection. --socat: the gateway knows the proxy's command name.
"""

import os
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, QemuIo, run_test, wait_until
from tcp_guest import get_unknown_proxy


def test_failover():
    with LocalCluster(quota="64MiB") as cluster:
        socket_path = cluster.get_socket_path(0)
        if not IS_CONTROL:
            socket_path = f"{cluster.directory}/proxy.sock"
            program = get_unknown_proxy(cluster)
            destination = f"UNIX-CONNECT:{cluster.get_socket_path(0)}"
            if "--exec" in sys.argv:
                destination = f"EXEC:{program} STDIO {cluster.get_socket_path(0)}"
            command = [program, f"UNIX-LISTEN:{socket_path},fork", destination]
            cluster.clients.append(subprocess.Popen(command))
            wait_until(lambda: os.path.exists(socket_path))
        stale_guest = QemuIo(socket_path, "quickstart")
        cluster.clients.append(stale_guest.process)
        stale_guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(0, signal.SIGKILL)
        time.sleep(6)
        replacement = cluster.start_qemu(1, "quickstart")
        replacement.check_command("write -P 0xbb 0 4k")
        replacement.process.communicate(b"quit\n")
        cluster.start_gateway(0)
        time.sleep(2)
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"value={value:#x}, expected 0xbb; the stale guest's write: {error or 'applied'}"


run_test(test_failover)
