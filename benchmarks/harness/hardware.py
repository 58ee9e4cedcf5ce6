"""Upper bounds: the disk without a storage system, and NBD without replication."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import replace
from pathlib import Path

from harness.fio import Target, Workload, create_nbd_target, fill_targets, run_workload
from harness.jobs import JOBS, RunOptions
from harness.measurement import Measurement
from harness.processes import LOOPBACK_HOST, find_free_port, run_server, wait_until_listening

DURATION_FACTOR = 0.4
DURABLE = ("--sync=dsync",)

# Takes the path of a file that has been written once.
TargetFactory = Callable[[Path], AbstractContextManager[Target]]


@contextmanager
def open_file(path: Path) -> Iterator[Target]:
    yield ["--ioengine=io_uring", f"--filename={path}"]


@contextmanager
def serve_nbd(*command: object) -> Iterator[Target]:
    port = find_free_port()
    with run_server(*command, f"--port={port}"):
        wait_until_listening(port)
        yield create_nbd_target(f"nbd://{LOOPBACK_HOST}:{port}")


def serve_file(path: Path) -> AbstractContextManager[Target]:
    options = "--persistent --format=raw --cache=directsync --aio=native"
    return serve_nbd("qemu-nbd", f"--bind={LOOPBACK_HOST}", *options.split(), path)


def serve_zeros(path: Path) -> AbstractContextManager[Target]:
    options = f"--foreground --ipaddr={LOOPBACK_HOST} null {path.stat().st_size}"
    return serve_nbd("nbdkit", *options.split())


# Each limit has the name of the job that it bounds.
LIMITS: dict[str, tuple[TargetFactory, Workload]] = {
    "write-64k-depth-1": (serve_file, JOBS["write-64k-depth-1"].workload),
    "write-4k-depth-1": (serve_file, JOBS["write-4k-depth-1"].workload),
    "read-4k-depth-1": (serve_file, JOBS["read-4k-depth-1"].workload),
    "write-64k": (open_file, Workload("randwrite", "64k", 2, 16, DURABLE)),
    "write-1m-sequential": (open_file, Workload("randwrite", "1m", 2, 4, DURABLE)),
    "write-4k": (open_file, Workload("randwrite", "4k", 1, 32)),
    "read-64k-zipf": (serve_zeros, JOBS["read-64k-zipf"].workload),
    "read-4k-zipf": (serve_zeros, JOBS["read-4k-zipf"].workload),
}


def measure_hardware(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    path = directory / "disk"
    with open_file(path) as target:
        fill_targets([[*target, f"--size={options.layout.node_bytes}", "--end_fsync=1"]])
    for name, (open_target, workload) in LIMITS.items():
        if options.is_selected(name):
            with open_target(path) as target:
                measurement = run_workload(
                    replace(workload, is_verified=False),
                    [target] * workload.volume_count,
                    options.duration_seconds * DURATION_FACTOR,
                )
            yield replace(measurement, job=name)
