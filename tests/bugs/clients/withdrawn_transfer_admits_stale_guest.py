#!/usr/bin/env python3
"""A guest's TCP proxy is killed, and its replacement writes on gateway-1. A transfer back to gateway-0 is refused,
the proxy returns and the stale guest reads. The transfer is withdrawn, and the replacement writes again and stops.

Expected (nbd.md, B1): the stale guest's write, with no transfer pending, is refused. Requires socat.
--control: it reads before the transfer.
"""

import os
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, QemuIo, run_test, wait_until


def start_proxy(cluster, socket_path):
    address = f"TCP:{cluster.get_listen_address('gateway-0')}"
    proxy = subprocess.Popen(["socat", "-d", "-d", f"UNIX-LISTEN:{socket_path}", address], stderr=subprocess.PIPE)
    cluster.clients.append(proxy)
    assert any(b"listening on" in line for line in proxy.stderr)
    return proxy


def test_withdrawal():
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
        wait_until(lambda: guest.run_command("write -P 2 0 4k") is None, 90)
        start_proxy(cluster, socket_path)
        if IS_CONTROL:
            stale_guest.check_command("read 0 4k")
        transfer = cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0", check=False)
        assert "volume unlock" in transfer.stderr, transfer
        stale_guest.check_command("read 0 4k")
        withdrawal = cluster.transfer_volume("quickstart", "gateway-1", "gateway-1")
        assert "stays on" in withdrawal.stdout
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"], 90)
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the stale guest's write has {error=}"


run_test(test_withdrawal)
