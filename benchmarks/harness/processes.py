"""Running programs and reading their resource usage."""

import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

LOOPBACK_HOST = "127.0.0.1"
COMMAND_TIMEOUT_SECONDS = 600
POLL_INTERVAL_SECONDS = 0.1


def run_command(*arguments: object) -> str:
    """Returns the standard output. Raises `RuntimeError` with both outputs on failure."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False
    )
    if result.returncode != 0:
        raise RuntimeError(
            f"{' '.join(command)} exited with {result.returncode}:\n"
            f"{result.stdout[:1000]}{result.stderr[-1000:]}"
        )
    return result.stdout


@contextmanager
def run_server(*arguments: object) -> Iterator["subprocess.Popen[bytes]"]:
    """Runs a program until the context ends, and then kills it."""
    command = [str(argument) for argument in arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            yield server
        finally:
            server.kill()


def wait_until(condition: Callable[[], bool], timeout_seconds: float = 180) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition.__qualname__} is false after {timeout_seconds} s")
        time.sleep(POLL_INTERVAL_SECONDS)


def find_free_port() -> int:
    with socket.create_server((LOOPBACK_HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def wait_until_listening(port: int) -> None:
    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((LOOPBACK_HOST, port)) == 0

    wait_until(is_listening, timeout_seconds=30)


def is_process_running(process_id: int) -> bool:
    """A process has released its locks and sockets once all its threads have exited."""
    try:
        status = Path("/proc", str(process_id), "status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


@dataclass(frozen=True)
class ResourceUsage:
    cpu_seconds: float
    disk_written_bytes: int


def read_resource_usage(process_ids: Iterable[int]) -> ResourceUsage:
    """Returns the totals of all threads of `process_ids` since their start."""
    tick_count = written_bytes = 0
    for process_id in process_ids:
        directory = Path("/proc", str(process_id))
        # `utime` and `stime` are fields 14 and 15, and field 2 ends with the last parenthesis.
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
        counters = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
        written_bytes += int(counters["write_bytes"])
    return ResourceUsage(tick_count / os.sysconf("SC_CLK_TCK"), written_bytes)
