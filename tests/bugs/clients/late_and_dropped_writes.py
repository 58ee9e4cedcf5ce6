#!/usr/bin/env python3
"""A write delayed in a proxy (5) and writes before NBD_CMD_DISC (25). Requires root and socat.

5:  a write that waits in a paused TCP proxy overwrites a later acknowledged write.
25: writes before NBD_CMD_DISC are dropped if the client closes its socket.

--no-resend models a client that has died, and whose successor writes other data.
--silent-host also drops the packets of that client's host, so that the proxy receives no reset. That needs --id.
--control does not pause the proxy, and reads the replies.
"""

import signal
import socket
import struct
import subprocess
import sys
import time

from local_cluster import BLOCK_BYTES, IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until

PROXY_PORT = 24200
WRITE_COUNT = 1500


def connect_tcp(address, export):
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)))
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export)) + export.encode())
    connection.recv(10, socket.MSG_WAITALL)
    return connection


def encode_request(command, offset=0, payload=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, offset, offset, len(payload)) + payload


def test_proxy(cluster):
    proxy = subprocess.Popen(
        ["socat", f"TCP-LISTEN:{PROXY_PORT},bind=127.0.0.1", f"TCP:{cluster.get_listen_address('gateway-0')}"],
        stderr=subprocess.DEVNULL,
    )
    cluster.clients.append(proxy)
    wait_until(lambda: subprocess.check_output(["ss", "-Hltn", f"sport = {PROXY_PORT}"]))
    cluster.attach_guest(0, "proxy")
    export_name = cluster.get_export_name("proxy")
    connection = connect_tcp(f"127.0.0.1:{PROXY_PORT}", export_name)
    if not IS_CONTROL:
        proxy.send_signal(signal.SIGSTOP)
    connection.setblocking(False)
    # The second write is incomplete, and keeps the FIN behind unsent data.
    connection.send((encode_request(1, 0, b"\1" * 512) + encode_request(1, BLOCK_BYTES, b"\1" * (16 << 20)))[:-1])
    if "--silent-host" in sys.argv:
        rule = f"tcp dport {PROXY_PORT} drop"
        rules = f"table inet loss {{\n chain input {{\n type filter hook input priority 0;\n {rule}\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    connection.close()
    time.sleep(0.5)
    handle = cluster.open_export(0, export_name)
    if "--no-resend" not in sys.argv:
        handle.pwrite(b"\1" * 512, 0)
    handle.pwrite(b"\2" * 512, 0)
    proxy.send_signal(signal.SIGCONT)
    time.sleep(1)
    for _ in range(8):
        if handle.pread(1, 0) != b"\2":
            return "5: the original overwrote a later acknowledged write"
        time.sleep(1)


def test_disconnect(cluster):
    connection = connect_tcp(cluster.get_listen_address("gateway-0"), "disconnect")
    connection.sendall(
        b"".join(encode_request(1, index * 512, b"\1" * 512) for index in range(WRITE_COUNT)) + encode_request(2)
    )
    while IS_CONTROL and connection.recv(65536):
        pass
    connection.close()
    time.sleep(2)
    applied_count = cluster.open_export(0, "disconnect").pread(WRITE_COUNT * 512, 0).count(1) // 512
    if applied_count < WRITE_COUNT:
        return f"25: {applied_count} of {WRITE_COUNT} writes were applied"


def test_known_bugs():
    with LocalCluster() as cluster:
        for name in ("proxy", "disconnect"):
            cluster.run_qblock("volume", "create", name, "--size", "64M")
        violations = list(filter(None, [test(cluster) for test in (test_proxy, test_disconnect)]))
        return bool(violations), "; ".join(violations) or "neither appeared"


enter_network_namespace()
run_test(test_known_bugs)
