#!/usr/bin/env python3
"""The TCP proxy of a guest is killed. The guest's replacement writes on another gateway and stops, and the proxy returns.

The old guest's write must be refused. Requires socat.
"""

import os
import subprocess

from local_cluster import LocalCluster, QemuIo, run_test, wait_until


def start_proxy(cluster, socket_path):
    address = cluster.get_listen_address("gateway-0")
    proxy = subprocess.Popen(["socat", "-d", "-d", f"UNIX-LISTEN:{socket_path}", f"TCP:{address}"], stderr=subprocess.PIPE)
    cluster.clients.append(proxy)
    assert any(b"listening on" in line for line in proxy.stderr)
    return proxy


def test_proxy():
    with LocalCluster(quota="64MiB") as cluster:
        socket_path = f"{cluster.directory}/proxy.sock"
        proxy = start_proxy(cluster, socket_path)
        stale_guest = QemuIo(socket_path, "quickstart")
        cluster.clients.append(stale_guest.process)
        stale_guest.check_command("write -P 1 0 4k")
        proxy.kill()
        proxy.wait()
        os.remove(socket_path)
        guest = cluster.start_qemu(1, "quickstart")
        wait_until(lambda: guest.run_command("write -P 0xbb 0 4k") is None, 90)
        guest.process.communicate(b"quit\n")
        wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"], 90)
        start_proxy(cluster, socket_path)
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the old guest's write has {error=}"


run_test(test_proxy)
