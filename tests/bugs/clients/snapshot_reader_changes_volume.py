#!/usr/bin/env python3
"""A guest reads golden@v1 while `golden` is renamed and another volume takes its name, without --force.

After a restart of its gateway the guest must get its own data or an error. --recreate: the snapshot is deleted and
created again instead. --control: the gateway does not restart.
--tcp: the guest uses TCP. After `volume unlock`, a new guest must read the new snapshot.
"""

import subprocess
import sys

from local_cluster import SHORT_RECONNECT_SECONDS, BLOCK_BYTES, IS_CONTROL, LocalCluster, QemuIo, run_test


class ReadOnlyQemuIo(QemuIo):
    def __init__(self, cluster, export):
        options = f"driver=nbd,server.type=unix,server.path={cluster.get_socket_path(0)},export={export}"
        if "--tcp" in sys.argv:
            host, port = cluster.get_listen_address("gateway-0").split(":")
            options = f"driver=nbd,server.type=inet,server.host={host},server.port={port},export={export}"
        self.process = subprocess.Popen(
            ["qemu-io", "-r", "--image-opts", f"{options},reconnect-delay={SHORT_RECONNECT_SECONDS}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
        )
        cluster.clients.append(self.process)
        self.read_output(30)


def write_pattern(cluster, name, value):
    handle = cluster.open_export(1, name)
    handle.pwrite(bytes([value]) * BLOCK_BYTES, 0)
    handle.shutdown()


def test_reader():
    with LocalCluster() as cluster:
        for name, value in (("golden", 0x11), ("golden-next", 0x22)):
            cluster.run_qblock("volume", "create", name, "--size", "16M")
            write_pattern(cluster, name, value)
            cluster.run_qblock("snapshot", "create", f"{name}@v1")
        guest = ReadOnlyQemuIo(cluster, "golden@v1")
        guest.check_command("read -P 0x11 0 64k")
        commands = [("volume", "rename", "golden", "golden-old"), ("volume", "rename", "golden-next", "golden")]
        if "--recreate" in sys.argv:
            write_pattern(cluster, "golden", 0x22)
            commands = [("snapshot", "delete", "golden@v1", "--yes"), ("snapshot", "create", "golden@v1")]
        for command in commands:
            if cluster.run_qblock(*command, check=False).returncode:
                return False, f"command={command} was refused"
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        error = guest.run_command("read -P 0x22 0 64k")
        if "--tcp" in sys.argv:
            guest.kill_process()
            cluster.run_qblock("volume", "unlock", "golden")
            ReadOnlyQemuIo(cluster, "golden@v1").check_command("read -P 0x22 0 64k")
        return error is None, error or "the guest's snapshot changed from 0x11 to another snapshot's 0x22, without an error"


run_test(test_reader)
