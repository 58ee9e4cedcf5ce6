"""B4, C5: with the first of two name servers down, a restarted gateway must still reach the nodes.

The addresses are DNS names, as in docs/install.md. The resolver has its default options, so each lookup
succeeds after 5 s at the second server. --control keeps the first server running.
"""

import socket
import struct
import subprocess
import threading
import time

from installed_cluster import IS_CONTROL, MIB, InstalledCluster, run_test


class NameServer:
    """Answers A queries for addresses until is_silent is set."""

    def __init__(self, listen_address, addresses):
        self.addresses, self.is_silent = addresses, False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((listen_address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, peer = self.socket.recvfrom(512)
            if self.is_silent:
                continue
            question = query[12 : query.index(0, 12) + 5]
            address = self.addresses.get(question[1 : 1 + question[0]].decode())
            answer = b""
            if address and question[-4:-2] == b"\0\1":
                answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 300, 4) + socket.inet_aton(address)
            header = struct.pack(">HHHHH", 0x8580 if address else 0x8583, 1, int(bool(answer)), 0, 0)
            self.socket.sendto(query[:2] + header + question + answer, peer)


def test_slow_lookup():
    with InstalledCluster() as cluster:
        first_server = NameServer("127.0.5.1", cluster.addresses)
        NameServer("127.0.5.2", cluster.addresses)
        cluster.write_hosts_file({})
        cluster.replace_system_file("/etc/resolv.conf", "nameserver 127.0.5.1\nnameserver 127.0.5.2\n")
        cluster.install()
        cluster.run_qblock("volume", "create", "disk", "--size", "1MiB")
        volume = cluster.open_volume("disk")
        volume.pwrite(b"\x07" * MIB, 0)
        volume.shutdown()
        cluster.stop_process("hv-0")

        first_server.is_silent = not IS_CONTROL
        start_time = time.monotonic()
        socket.create_connection(("store-0", 27100)).close()
        print(f"an ordinary client connects to store-0:27100 in {time.monotonic() - start_time:.2f} s")
        cluster.start_gateway("hv-0")
        command = [
            "qemu-io",
            "-r",
            "-f",
            "raw",
            "-c",
            "read -P 7 0 1M",
            f"nbd+unix:///disk?socket={cluster.get_path('hv-0.sock')}",
        ]
        start_time, output = time.monotonic(), ""
        while time.monotonic() - start_time < 60:
            result = subprocess.run(command, capture_output=True, text=True, timeout=200)
            output = (result.stdout + result.stderr).strip().replace("\n", " ")
            print(f"{time.monotonic() - start_time:.0f} s: {output}")
            if result.returncode == 0:
                return True, f"the read succeeded after {time.monotonic() - start_time:.1f} s"
        print(*cluster.read_log("hv-0").splitlines()[-2:], sep="\n")
        return (
            False,
            f"all nodes are reachable, but no read succeeded in {time.monotonic() - start_time:.0f} s: {output}",
        )


run_test(test_slow_lookup)
