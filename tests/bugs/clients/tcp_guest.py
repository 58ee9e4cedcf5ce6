"""qemu-io over a gateway's TCP listener, and a partition between such clients and the gateway."""

import os
import shutil
import socket
import subprocess
import sys

from local_cluster import QemuIo, wait_until

REMOTE_ADDRESS = "192.0.2.1"


class TcpQemuIo(QemuIo):
    def __init__(self, cluster, index, export, reconnect_seconds=130):
        export = cluster.get_export_name(export)
        host, port = cluster.get_listen_address(f"gateway-{index}").split(":")
        options = (
            f"driver=nbd,server.type=inet,server.host={host},server.port={port},export={export},"
            f"discard=unmap,reconnect-delay={reconnect_seconds}"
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


def start_guest(cluster, index, export, reconnect_seconds=130):
    if "--tcp" in sys.argv:
        return TcpQemuIo(cluster, index, export, reconnect_seconds)
    return cluster.start_qemu(index, export, reconnect_seconds)


def wait_for_disconnection(cluster, index):
    """Waits until the gateway's NBD listener has no established TCP connection."""
    command = ["ss", "-Htn", "state", "established", "src", cluster.get_listen_address(f"gateway-{index}")]
    wait_until(lambda: not subprocess.check_output(command), 90)


def use_remote_address(cluster, index):
    """Gives later connections to the gateway's NBD listener a source address that is not a loopback address."""
    host, port = cluster.get_listen_address(f"gateway-{index}").split(":")
    subprocess.run(f"ip address add {REMOTE_ADDRESS} dev lo".split(), check=True)
    subprocess.run(f"ip route replace local {host} dev lo table local src {REMOTE_ADDRESS}".split(), check=True)
    with socket.create_connection((host, int(port))) as connection:
        assert connection.getsockname()[0] == REMOTE_ADDRESS


def get_unknown_proxy(cluster):
    """Returns the path of socat under a command name that the gateway does not know as a proxy's, unless --socat is given."""
    if "--socat" in sys.argv:
        return "socat"
    path = f"{cluster.directory}/unknown-proxy"
    os.symlink(shutil.which("socat"), path)
    return path


def partition_clients(cluster, index):
    """Drops the packets from and to the gateway's NBD listener, until cluster.remove_partitions."""
    port = cluster.get_listen_address(f"gateway-{index}").split(":")[1]
    rules = (
        "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
        f" tcp dport {port} drop\n tcp sport {port} drop\n }}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
