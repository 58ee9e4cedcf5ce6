"""A temporary local cluster for the reproductions. QBLOCK names the binary."""

import contextlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import nbd
from processes import stop_processes

BLOCK_BYTES = 1 << 16
MIB = 1 << 20
CONTROLLERS = [f"controller-{index}" for index in range(3)]
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


class HarnessError(Exception):
    """The scenario could not be set up."""


def print_progress(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Return the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_seconds)
    return None


def create_block(block_index, generation):
    return struct.pack("<QQ", block_index, generation) * (BLOCK_BYTES // 16)


def parse_generation(block):
    """Return the generation that `create_block` stored, which is 0 for a block of zeros."""
    return struct.unpack_from("<QQ", block)[1]


def write_generation(handle, generation, mib_count, first_mib=0):
    for mib_index in range(first_mib, first_mib + mib_count):
        blocks = (create_block(mib_index * 16 + index, generation) for index in range(16))
        handle.pwrite(b"".join(blocks), mib_index * MIB)


def read_generations(handle, mib_count):
    generations = []
    for mib_index in range(mib_count):
        data = handle.pread(MIB, mib_index * MIB)
        generations += [parse_generation(data[offset : offset + 16]) for offset in range(0, MIB, BLOCK_BYTES)]
    return generations


class LocalCluster:
    def __init__(self, *up_arguments, binary=None):
        self.binary = os.path.realpath(binary or os.environ["QBLOCK"])
        self.directory = Path(tempfile.mkdtemp(prefix="qblock-repro-")) / "cluster"
        self.up_arguments = up_arguments

    def __enter__(self):
        try:
            self.run_command("cluster", "up", "--detach", "--nbd-port", 0, *self.up_arguments)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_processes(*(path.parent.name for path in self.directory.glob("*/pid")))
        if log_directory := os.environ.get("QBLOCK_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*/log"):
                shutil.copy(path, f"{log_directory}/{path.parent.name}.log")
        shutil.rmtree(self.directory.parent, ignore_errors=True)

    def format_command(self, *arguments):
        return [self.binary, "--cluster", str(self.directory), *map(str, arguments)]

    def run_command(self, *arguments, check=True, timeout_seconds=150):
        result = subprocess.run(
            self.format_command(*arguments), capture_output=True, text=True, timeout=timeout_seconds
        )
        result.summary = f"exit={result.returncode} " + " ".join((result.stdout + result.stderr).split())[:500]
        if check and result.returncode:
            raise HarnessError(f"arguments={arguments}: {result.summary}")
        return result

    def spawn_command(self, *arguments):
        return subprocess.Popen(
            self.format_command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def query_json(self, *arguments):
        result = self.run_command(*arguments, "--json", check=False)
        if not result.stdout:
            raise HarnessError(f"arguments={arguments}: {result.summary}")
        return json.loads(result.stdout)

    def get_status(self):
        return self.query_json("status")

    def get_node(self, name):
        return next((node for node in self.get_status()["nodes"] if node["name"] == name), None)

    def wait_until_healthy(self, timeout_seconds=60):
        if not wait_until(lambda: self.get_status()["health"] == "ok", timeout_seconds):
            raise HarnessError(f"health is not ok after {timeout_seconds} s: {self.get_status()['reasons']}")

    def get_pid(self, name):
        """Return the PID of this cluster's process `name`, or None if it has exited."""
        with contextlib.suppress(OSError, ValueError, IndexError):
            pid = int((self.directory / name / "pid").read_text().split()[0])
            if str(self.directory / name).encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                return pid
        return None

    def send_signal(self, name, signal_number):
        if pid := self.get_pid(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_processes(self, *names, signal_number=signal.SIGKILL):
        stop_processes(list(filter(None, map(self.get_pid, names))), signal_number, timeout_seconds=20)
        time.sleep(0.2)

    def reboot_machines(self, *names):
        """Kill the nodes or controllers `names`, and erase what their machines keep in memory."""
        self.kill_processes(*names)
        for name in names:
            for path in (self.directory / name / "runtime").glob("*"):
                path.unlink()

    def start_processes(self, *names):
        for name in names:
            self.run_command("cluster", "start-process", name)

    def erase_disks(self, *names):
        self.kill_processes(*names)
        for name in names:
            shutil.rmtree(self.directory / name / "data")
            (self.directory / name / "data").mkdir()

    def save_image(self, name, label):
        """Copy the data directory of the stopped process `name`."""
        subprocess.run(
            ["cp", "-a", "--sparse=always", self.directory / name / "data", self.directory / name / label], check=True
        )

    def restore_image(self, name, label):
        self.kill_processes(name)
        shutil.rmtree(self.directory / name / "data")
        subprocess.run(
            ["cp", "-a", "--sparse=always", self.directory / name / label, self.directory / name / "data"], check=True
        )

    def restore_machine(self, name, label):
        """Like `restore_image`, and also erase the evidence of it outside the data directory."""
        self.restore_image(name, label)
        self.reboot_machines(name)
        (self.directory / name / "witness").unlink(missing_ok=True)

    def restore_cluster(self, names, label):
        """Run steps 1 to 6 of "Restore of the whole cluster" in docs/recover.md on the processes `names`."""
        self.kill_processes(*names)
        stored_names = [name for name in names if not name.startswith("gateway")]
        for name in stored_names:
            self.restore_image(name, label)
        self.run_command("cluster", "restore", "--new-history", *(self.directory / name for name in stored_names))
        self.start_processes(*names)
        self.run_command("controller", "rebuild", "--yes")

    def restart_controllers_empty(self):
        """Run steps 1 to 3 of "Loss of all controllers" in docs/recover.md."""
        self.erase_disks(*CONTROLLERS)
        self.start_processes(*CONTROLLERS)

    def get_uri(self, volume, gateway_index=0):
        config = (self.directory / f"gateway-{gateway_index}" / "config.toml").read_text()
        return "nbd://%s/%s" % (re.search(r'listen = "(.*)"', config)[1], volume)

    def open_volume(self, volume, gateway_index=0):
        handle = nbd.NBD()
        handle.connect_uri(self.get_uri(volume, gateway_index))
        return handle

    def try_open_volume(self, volume: str, gateway_index: int, timeout_seconds: float) -> nbd.NBD | None:
        """Return None if the handshake still waits for the cluster after `timeout_seconds`."""
        handle = nbd.NBD()
        handle.aio_connect_uri(self.get_uri(volume, gateway_index))
        deadline = time.monotonic() + timeout_seconds
        while handle.aio_is_connecting() and time.monotonic() < deadline:
            handle.poll(200)
        return handle if handle.aio_is_ready() else None


def run_scenario(scenario):
    """Exit with 1 if `scenario` returns a description of the bug, 0 if None, and 2 if it raises."""
    try:
        failure = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(f"BUG: {failure}" if failure else "OK: the product behaved correctly")
    sys.exit(1 if failure else 0)
