#!/usr/bin/env python3
"""A guest behind a forking proxy hangs, and its gateway restarts. `qemu-img info` inspects the export through the same proxy.
A replacement then writes on gateway-1 and stops, and the old guest continues.

Expected (B1): the stale guest gets EPERM. --control: no inspection. --socat: the gateway knows the proxy's command name.
"""

import subprocess
import time

import os
from local_cluster import IS_CONTROL, LocalCluster, QemuIo, run_test, wait_until
from tcp_guest import get_unknown_proxy


def test_failover():
    with LocalCluster(quota="64MiB") as cluster:
        socket_path = f"{cluster.directory}/proxy.sock"
        command = [get_unknown_proxy(cluster), f"UNIX-LISTEN:{socket_path},fork", f"UNIX-CONNECT:{cluster.get_socket_path(0)}"]
        cluster.clients.append(subprocess.Popen(command))
        wait_until(lambda: os.path.exists(socket_path))
        stale_guest = QemuIo(socket_path, "quickstart")
        cluster.clients.append(stale_guest.process)
        stale_guest.check_command("write -P 1 0 4k")
        cluster.restart_gateway(0)
        time.sleep(2)
        if not IS_CONTROL:
            subprocess.run(["qemu-img", "info", f"nbd+unix:///quickstart?socket={socket_path}"], check=True, capture_output=True)
        time.sleep(6)
        replacement = cluster.start_qemu(1, "quickstart")
        replacement.check_command("write -P 0xbb 0 4k")
        replacement.process.communicate(b"quit\n")
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"value={value:#x}, expected 0xbb; the stale guest's write: {error or 'applied'}"


run_test(test_failover)
