#!/usr/bin/env python3
"""The TCP proxy of a guest is killed. The guest's replacement writes on another gateway and stops, and the proxy returns.

The old guest's write must be refused, and a new guest's must succeed after `volume unlock`. Requires socat.
--unix: the proxy uses the gateway's Unix socket. --restart: the gateway restarts before the proxy returns.
--return: a later guest is refused on the first gateway. --migrate: the replacement's transfer to that gateway is refused.
--delete: the replacement writes to a new volume of the same name, whose predecessor needed --force.
"""

import os
import subprocess
import sys

from local_cluster import LocalCluster, QemuIo, run_test, wait_until, SHORT_RECONNECT_SECONDS


def start_proxy(cluster, socket_path):
    address = cluster.get_socket_path(0) if "--unix" in sys.argv else f"TCP:{cluster.get_listen_address('gateway-0')}"
    proxy = subprocess.Popen(["socat", "-d", "-d", f"UNIX-LISTEN:{socket_path}", address], stderr=subprocess.PIPE)
    cluster.clients.append(proxy)
    assert any(b"listening on" in line for line in proxy.stderr)
    return proxy


def test_proxy():
    with LocalCluster(quota="64MiB") as cluster:
        socket_path = f"{cluster.directory}/proxy.sock"
        proxy = start_proxy(cluster, socket_path)
        stale_guest = QemuIo(socket_path, "quickstart", SHORT_RECONNECT_SECONDS)
        cluster.clients.append(stale_guest.process)
        stale_guest.check_command("write -P 1 0 4k")
        proxy.kill()
        proxy.wait()
        os.remove(socket_path)
        if "--delete" in sys.argv:
            if cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False).returncode == 0:
                return True, "the volume was deleted without --force"
            cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
            cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        wait_until(lambda: guest.run_command("write -P 0xbb 0 4k") is None, 90)
        if "--migrate" in sys.argv:
            transfer = cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0", check=False)
            assert "volume unlock" in transfer.stderr, transfer
        guest.process.communicate(b"quit\n")
        wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"], 90)
        if "--return" in sys.argv:
            destination = cluster.start_qemu(0, "quickstart")
            assert destination.run_command("write -P 0xcc 0 4k"), "the displaced gateway has written"
            destination.process.communicate(b"quit\n")
            wait_until(lambda: not cluster.get_volume_info("quickstart")["open_on"], 90)
        if "--restart" in sys.argv:
            cluster.stop_gateway(0)
            cluster.start_gateway(0)
        proxy = start_proxy(cluster, socket_path)
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        if value == 0xBB:
            stale_guest.kill_process()
            proxy.wait(90)
            cluster.run_qblock("volume", "unlock", "quickstart")
            start_proxy(cluster, socket_path)
            new_guest = QemuIo(socket_path, "quickstart")
            cluster.clients.append(new_guest.process)
            new_guest.check_command("write 0 4k")
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the old guest's write has {error=}"


run_test(test_proxy)
