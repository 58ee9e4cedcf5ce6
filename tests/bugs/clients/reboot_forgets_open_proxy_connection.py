#!/usr/bin/env python3
"""A guest on another host writes through a proxy on the gateway's host. That host loses power and starts again. The
operator then replaces the guest, and its proxy returns last. Requires socat.

Expected (B1, nbd.md): the stale guest's write is refused.
--delete: the replacement has a new volume of the same name, which the stale guest must not read either.
--early: the replacement writes while the host is down. --unix: the proxy uses the gateway's Unix socket.
--term: the gateway gets SIGTERM before the proxy ends.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import LocalCluster, QemuIo, run_test, wait_until, SHORT_RECONNECT_SECONDS


def start_proxy(cluster, socket_path):
    address = cluster.get_socket_path(0) if "--unix" in sys.argv else f"TCP:{cluster.get_listen_address('gateway-0')}"
    proxy = subprocess.Popen(["socat", "-d", "-d", f"UNIX-LISTEN:{socket_path}", address], stderr=subprocess.PIPE)
    cluster.clients.append(proxy)
    assert any(b"listening on" in line for line in proxy.stderr)
    return proxy


def replace_guest(cluster):
    if "--delete" in sys.argv:
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
    guest = cluster.start_qemu(1, "quickstart")
    wait_until(lambda: guest.run_command("write -P 0xbb 0 4k") is None, 20)
    guest.process.communicate(b"quit\n")
    wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"], 90)


def test_reboot():
    with LocalCluster(quota="64MiB") as cluster:
        socket_path = f"{cluster.directory}/proxy.sock"
        proxy = start_proxy(cluster, socket_path)
        stale_guest = QemuIo(socket_path, "quickstart", SHORT_RECONNECT_SECONDS)
        cluster.clients.append(stale_guest.process)
        stale_guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(0, signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
        proxy.kill()
        proxy.wait()
        Path(socket_path).unlink(missing_ok=True)
        if "--early" in sys.argv:
            replace_guest(cluster)
        cluster.start_gateway(0)
        time.sleep(2)
        if "--early" not in sys.argv:
            replace_guest(cluster)
        start_proxy(cluster, socket_path)
        is_read = "--delete" in sys.argv and stale_guest.run_command("read -P 0xbb 0 4k") is None
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB or is_read, (
            f"the acknowledged 0xbb reads as {value:#x}; the stale guest's write has {error=}; "
            f"it has read the other volume: {is_read}"
        )


run_test(test_reboot)
