"""A temporary local cluster and a synchronous NBD client. QBLOCK names the binary."""

import contextlib
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from processes import stop_processes

BINARY = os.path.realpath(os.environ["QBLOCK"])
PAGE_BYTES, BLOCK_BYTES, MIB = 1 << 12, 1 << 16, 1 << 20
ERROR_NAMES = {1: "EPERM", 5: "EIO", 22: "EINVAL", 28: "ENOSPC"}
IS_CONTROL = "--control" in sys.argv


class NbdError(Exception):
    def __init__(self, error_number, message):
        self.name = ERROR_NAMES.get(error_number, str(error_number))
        super().__init__(f"{self.name}: {message}")


class Connection:
    """Uses structured replies, so that an error carries the server's message."""

    def __init__(self, address, export):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=200)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.receive_bytes(18)
        self.socket.sendall(struct.pack(">I", 3))
        self.negotiate_option(8, b"")
        self.negotiate_option(7, struct.pack(">I", len(export)) + export.encode() + b"\0\0")

    def receive_bytes(self, byte_count):
        data = self.reader.read(byte_count)
        if len(data) < byte_count:
            raise ConnectionError("the server closed the connection")
        return data

    def negotiate_option(self, option, payload):
        self.socket.sendall(b"IHAVEOPT" + struct.pack(">II", option, len(payload)) + payload)
        while True:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            body = self.receive_bytes(length)
            if reply_type >> 31:
                raise ConnectionError(f"option {option} refused: {body.decode(errors='replace')}")
            if reply_type == 1:
                return

    def send_request(self, command, offset, length, payload=b""):
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length) + payload)
        data, error = bytearray(length if command == 0 else 0), None
        while True:
            if self.receive_bytes(4) == b"\x67\x44\x66\x98":
                error_number, _ = struct.unpack(">IQ", self.receive_bytes(12))
                error = NbdError(error_number, "") if error_number else None
                break
            flags, chunk_type, _, chunk_bytes = struct.unpack(">HHQI", self.receive_bytes(16))
            body = self.receive_bytes(chunk_bytes)
            if chunk_type == 1:
                start = struct.unpack_from(">Q", body)[0] - offset
                data[start : start + chunk_bytes - 8] = memoryview(body)[8:]
            elif chunk_type >> 15:
                error_number, message_bytes = struct.unpack_from(">IH", body)
                error = NbdError(error_number, body[6 : 6 + message_bytes].decode(errors="replace"))
            if flags & 1:
                break
        if error:
            raise error
        return data

    def read_bytes(self, offset, length):
        return self.send_request(0, offset, length)

    def write_bytes(self, offset, payload):
        self.send_request(1, offset, len(payload), payload)

    def trim_bytes(self, offset, length):
        self.send_request(4, offset, length)

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 1, 0, 0))
            self.reader.read(1)
        self.reader.close()
        self.socket.close()


class LocalCluster:
    def __init__(self, *up_arguments):
        self.directory = Path(tempfile.mkdtemp(prefix="qblock-repro-"))
        self.up_arguments, self.mount_points = up_arguments, []

    def __enter__(self):
        try:
            port = os.environ.get("NBD_PORT", 0)
            result = self.run_json("cluster", "up", "--detach", "--nbd-port", port, *self.up_arguments)
        except BaseException:
            self.__exit__()
            raise
        self.gateway_addresses = result["gateway_addresses"]
        return self

    def __exit__(self, *_):
        names = [path.parent.name for path in self.directory.glob("*/pid")]
        stop_processes(list(filter(None, map(self.get_pid, names))))
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", mount_point])
        shutil.rmtree(self.directory)

    def run_command(self, *arguments, check=True, timeout=150):
        command = [BINARY, "--cluster", self.directory, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        if check and result.returncode:
            raise RuntimeError(f"qblock {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def run_json(self, *arguments, check=True):
        return json.loads(self.run_command(*arguments, "--json", check=check).stdout)

    def get_status(self):
        return self.run_json("status")

    def get_node(self, name):
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def run_fsck(self):
        return self.run_json("fsck", check=False)

    def get_pid(self, name):
        """Return the PID of this cluster's process `name`, or None if it has exited."""
        with contextlib.suppress(OSError, ValueError, IndexError):
            pid = int((self.directory / name / "pid").read_text().split()[0])
            command_line = Path(f"/proc/{pid}/cmdline").read_text()
            if os.readlink(f"/proc/{pid}/exe") == BINARY and self.directory.name in command_line + os.readlink(
                f"/proc/{pid}/cwd"
            ):
                return pid

    def send_signal(self, name, signal_number):
        if pid := self.get_pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_process(self, name, signal_number=signal.SIGKILL):
        if pid := self.get_pid(name):
            stop_processes([pid], signal_number)

    def start_process(self, name, check=True):
        return self.run_command("cluster", "start-process", name, check=check)

    def mount_tmpfs(self, name, size_bytes):
        """Restart node `name` with its data directory on a tmpfs of `size_bytes`. Requires root."""
        data_directory, saved_directory = self.directory / name / "data", self.directory / name / "saved"
        self.kill_process(name, signal.SIGTERM)
        data_directory.rename(saved_directory)
        data_directory.mkdir()
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={size_bytes},mode=700", "tmpfs", data_directory], check=True
        )
        self.mount_points.append(data_directory)
        shutil.copytree(saved_directory, data_directory, dirs_exist_ok=True)
        shutil.rmtree(saved_directory)
        self.start_process(name)

    def open_volume(self, name, gateway_index=0):
        return Connection(self.gateway_addresses[gateway_index], name)

    def create_volume(self, name, size, gateway_index=0):
        self.run_command("volume", "create", name, "--size", size)
        return self.open_volume(name, gateway_index)

    def print_nodes(self):
        status = self.get_status()
        print(
            f"health={status['health']} free={status['free_bytes'] / MIB:.1f} MiB {status['reasons']} {status['activities']}"
        )
        for node in status["nodes"]:
            fields = [
                "quota",
                "file",
                "capacity",
                "write_limit",
                "required",
                "reserved",
                "surplus",
                "cached",
                "available",
            ]
            amounts = " ".join(f"{field}={(node[field + '_bytes'] or 0) / MIB:.1f}" for field in fields)
            print(
                f"  {node['name']} {node['state']} groups={node['group_count']} {amounts} backlog={node['repair_backlog_count']} {node['wait_reasons']}",
                flush=True,
            )


def fill_volume(connection, offset=0, request_bytes=MIB, end_offset=1 << 60, max_refusal_count=1):
    """Write new blocks until `max_refusal_count` requests have got ENOSPC. Return the acknowledged offsets."""
    offsets, payload = [], os.urandom(request_bytes)
    while max_refusal_count and offset < end_offset:
        try:
            connection.write_bytes(offset, payload)
            offsets.append(offset)
        except NbdError as error:
            if error.name != "ENOSPC":
                raise
            max_refusal_count -= 1
        offset += request_bytes
    return offsets


def wait_until(predicate, timeout, interval=1):
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def run_test(test_function):
    """`test_function` returns (is_correct, verdict). Exit with 0 if correct, 1 if not, 2 on a harness error."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, verdict = test_function()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}")
        sys.exit(2)
    print(f"{'PASS' if is_correct else 'BUG'}: {verdict}")
    sys.exit(0 if is_correct else 1)
