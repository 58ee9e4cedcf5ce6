#!/usr/bin/env python3
"""A closed TCP connection's late write overwrites newer acknowledged data if NBD_CMD_DISC follows it.

Packets of the first connection are dropped for a moment. Its client sends a write, gives up, sends
NBD_CMD_DISC and closes the socket. It connects to the same gateway again, overwrites the page and
reads it back. The kernel then retransmits the first connection's data together with its FIN.

Requires root. --control closes the first connection without NBD_CMD_DISC.
"""

import socket
import subprocess
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def test_late_disconnect():
    with LocalCluster(gateway_count=1) as cluster:
        uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
        old = nbd.NBD()
        old.connect_uri(uri)
        old.pwrite(b"\1" * 4096, 0)
        with socket.fromfd(old.aio_get_fd(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            port = duplicate.getsockname()[1]
        rules = f"table inet loss {{\n chain input {{\n type filter hook input priority 0;\n tcp sport {port} drop\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        old.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\xaa" * 4096)), 0)
        if not IS_CONTROL:
            old.aio_disconnect()
        del old

        new = nbd.NBD()
        new.connect_uri(uri)
        new.pwrite(b"\xbb" * 4096, 0)
        if new.pread(4096, 0) != b"\xbb" * 4096:
            raise RuntimeError("the new connection does not read its own write")
        subprocess.run(["nft", "delete", "table", "inet", "loss"], check=True)
        time.sleep(4)
        value = new.pread(4096, 0)[0]
        return value != 0xBB, f"expected the acknowledged 0xbb, read {value:#x}"


enter_network_namespace()
run_test(test_late_disconnect)
