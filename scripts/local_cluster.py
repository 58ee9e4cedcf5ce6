"""A local cluster of real processes and an NBD client, for the `check-*.py` scripts."""

import argparse
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BLOCK_BYTES = 64 << 10
CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
COMMAND_READ, COMMAND_WRITE, COMMAND_TRIM = 0, 1, 4


class NbdConnection:
    """A connection with one request in flight."""

    def __init__(self, address: str, export_name: str) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=180)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.receive_bytes(18)
        option = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name))
        self.socket.sendall(option + export_name.encode())
        self.receive_bytes(10)

    def receive_bytes(self, length: int) -> bytes:
        data = self.reader.read(length)
        if len(data) < length:
            raise ConnectionError(f"connection closed after {len(data)} of {length} bytes")
        return data

    def send_request(self, command: int, offset: int, length: int, data: bytes = b"") -> int:
        """Returns the error number of the reply."""
        header = struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)
        self.socket.sendall(header + data)
        return int(struct.unpack(">IIQ", self.receive_bytes(16))[1])

    def read_range(self, offset: int, length: int) -> bytes:
        error = self.send_request(COMMAND_READ, offset, length)
        assert error == 0, f"read failed: {offset=} {length=} {error=}"
        return self.receive_bytes(length)


class LocalCluster:
    """Starts a cluster. Leaving the context stops it and, without an exception, deletes it."""

    def __init__(
        self, options: argparse.Namespace, node_count: int, quota: str, gateway_count: int
    ) -> None:
        self.qblock_path: str = options.qblock
        self.directory: Path = options.cluster
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.gateways = [f"gateway-{index}" for index in range(gateway_count)]
        self.stopped_names: set[str] = set()
        self.addresses: list[str] = self.run_command(
            f"cluster up --detach --nbd-port 0 --nodes {node_count} --racks {node_count} "
            f"--quota {quota} --gateways {gateway_count}"
        )["gateway_addresses"]

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self.run_command("cluster down")
        if exception_type is None:
            shutil.rmtree(self.directory)

    def run_command(self, arguments: str) -> Any:
        """Returns the JSON output of `qblock ARGUMENTS`."""
        command = [self.qblock_path, *arguments.split(), "--json", "--cluster", str(self.directory)]
        return json.loads(subprocess.check_output(command) or "null")

    def send_signal(self, names: Iterable[str], number: signal.Signals) -> None:
        for name in set(names) - self.stopped_names:
            os.kill(int((self.directory / name / "pid").read_text()), number)

    def kill_processes(self, names: list[str]) -> None:
        self.send_signal(names, signal.SIGKILL)
        self.stopped_names.update(names)
        time.sleep(0.2)

    def start_processes(self, names: Iterable[str]) -> None:
        """Starts those of `names` that are stopped."""
        stopped_names = self.stopped_names.intersection(names)
        commands = [f"cluster start-process {name}" for name in stopped_names]
        with ThreadPoolExecutor(len(commands) or 1) as executor:
            list(executor.map(self.run_command, commands))
        self.stopped_names -= stopped_names


def parse_options(parser: argparse.ArgumentParser, default_directory: str) -> argparse.Namespace:
    """Adds the options that `LocalCluster` reads, and `--seed`, and parses the command line."""
    parser.add_argument("--qblock", default="target/release/qblock")
    parser.add_argument("--cluster", type=Path, default=default_directory)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if options.cluster.exists():
        parser.error(f"{options.cluster} exists; delete it or pass another directory as --cluster")
    return options
