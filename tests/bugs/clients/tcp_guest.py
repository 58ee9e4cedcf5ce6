"""qemu-io over a gateway's TCP listener, and a partition between such clients and the gateway."""

import subprocess
import sys

from local_cluster import QemuIo


class TcpQemuIo(QemuIo):
    def __init__(self, cluster, index, export):
        host, port = cluster.get_listen_address(f"gateway-{index}").split(":")
        options = (
            f"driver=nbd,server.type=inet,server.host={host},server.port={port},export={export},"
            "discard=unmap,reconnect-delay=130"
        )
        self.process = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
        )
        cluster.clients.append(self.process)
        self.read_output(30)


def start_guest(cluster, index, export):
    return TcpQemuIo(cluster, index, export) if "--tcp" in sys.argv else cluster.start_qemu(index, export)


def partition_clients(cluster, index):
    """Drops the packets from and to the gateway's NBD listener, until cluster.remove_partitions."""
    port = cluster.get_listen_address(f"gateway-{index}").split(":")[1]
    rules = (
        "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
        f" tcp dport {port} drop\n tcp sport {port} drop\n }}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
