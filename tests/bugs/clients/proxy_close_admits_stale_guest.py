#!/usr/bin/env python3
"""The TCP proxy of a guest is killed. The guest's replacement writes on another gateway and stops, and the proxy returns.

The old guest's write must be refused, and a new guest's must succeed after `volume unlock`. Requires socat.
--unix: the proxy uses the gateway's Unix socket. --restart: the gateway restarts before the proxy returns.
--return: a later guest writes on the first gateway's Unix socket. --cancel: a forced detach cancels a transfer to that gateway.
--migrate: the replacement migrates to that socket, and stops without a write.
--reboot: with --restart, the gateway's records are those of an earlier boot.
--delete: the replacement writes to a new volume of the same name.
"""

import os
import subprocess
import sys
from pathlib import Path

from local_cluster import LocalCluster, QemuIo, run_test, wait_until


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
        stale_guest = QemuIo(socket_path, "quickstart")
        cluster.clients.append(stale_guest.process)
        stale_guest.check_command("write -P 1 0 4k")
        proxy.kill()
        proxy.wait()
        os.remove(socket_path)
        if "--delete" in sys.argv:
            wait_until(lambda: not cluster.get_volume_info("quickstart")["open_on"], 90)
            cluster.run_qblock("volume", "delete", "quickstart", "--yes")
            cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        wait_until(lambda: guest.run_command("write -P 0xbb 0 4k") is None, 90)
        if {"--cancel", "--migrate"} & set(sys.argv):
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        if "--cancel" in sys.argv:
            cluster.run_qblock("volume", "detach", "quickstart", "--force")
        destination = cluster.start_qemu(0, "quickstart") if "--migrate" in sys.argv else None
        guest.process.communicate(b"quit\n")
        wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"], 90)
        if "--return" in sys.argv:
            destination = cluster.start_qemu(0, "quickstart")
            destination.check_command("write -P 0xbb 0 4k")
        if destination:
            destination.process.communicate(b"quit\n")
            wait_until(lambda: not cluster.get_volume_info("quickstart")["open_on"], 90)
        if "--restart" in sys.argv:
            wait_until(lambda: not list(Path(cluster.directory).glob("gateway-0/nbd-clients/*/[0-9]*")))
            cluster.stop_gateway(0)
            if "--reboot" in sys.argv:
                boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
                [path] = Path(cluster.directory).glob("gateway-0/nbd-clients/lost-*")
                assert boot_id in path.read_text()
                path.write_text(path.read_text().replace(boot_id, "earlier-boot"))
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
