#!/usr/bin/env python3
"""Compares executables on the data paths beside the main workload, and records every run as CSV.

Each executable runs all jobs on a new cluster of six nodes. Only one cluster exists at a time,
because a hypervisor can throttle a disk with the files of several. Needs fio and qemu-img.
"""

import argparse
import os
import signal
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from harness.cluster import MIB, VOLUME_COUNT, Layout
from harness.fio import Target, Workload, create_nbd_target, fill_targets, run_workload
from harness.jobs import JOBS
from harness.measurement import Measurement, append_measurement, read_measurements
from harness.processes import run_command
from harness.qblock_cluster import QblockCluster, start_qblock
from harness.systems import fill_until_refusal
from harness.table import format_markdown, format_runs, list_figures
from harness.user_paths import time_action
from harness.workloads import WORKLOAD_FILES, create_clones, run_job_file

LAYOUT = Layout(1024 * MIB)
SMALL_NODE_LAYOUT = Layout(256 * MIB)
# The volumes and request sizes of `qblock bench pressure`.
FULL_VOLUME_COUNT = 40
FULL_VOLUME_BYTES = 44 * MIB
MIXED_OPTIONS = (
    "--bssplit=4k/45:8k/15:16k/15:64k/20:256k/4:1m/1",
    "--blockalign=4k",
    "--random_distribution=zipf:0.99",
)
FILL_JOB_NAME = "first-refusal"
SMALL_VOLUME_BYTES = 64 * MIB
IMAGE_BYTES = 1024 * MIB
IMAGE_VOLUME = "image"
FIO_JOB_NAMES = (
    *("write-4k-depth-1", "write-64k-depth-1", "read-4k-depth-1"),
    *("write-4k", "write-64k", "read-4k-zipf"),
)


@dataclass(frozen=True)
class Testbed:
    cluster: QblockCluster
    targets: list[Target]
    image_path: Path
    duration_seconds: float

    def measure_import(self) -> Measurement:
        command = ("volume", "import", IMAGE_VOLUME, self.image_path)
        return time_action(lambda: self.cluster.run(*command), IMAGE_BYTES)

    def measure_export(self) -> Measurement:
        path = self.cluster.directory / "export.raw"
        command = ("volume", "export", IMAGE_VOLUME, path)
        measurement = time_action(lambda: self.cluster.run(*command), IMAGE_BYTES)
        path.unlink()
        return measurement

    def measure_conversion(self) -> Measurement:
        paths = (self.image_path, self.cluster.get_uri(IMAGE_VOLUME))
        command = ("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", *paths)
        return time_action(lambda: run_command(*command), IMAGE_BYTES)

    def measure_pass(self, pattern: str, depth: int, connection_count: int = 1) -> Measurement:
        """Covers the imported volume once, in one range for each connection."""
        target = create_nbd_target(self.cluster.get_uri(IMAGE_VOLUME))
        size_bytes = IMAGE_BYTES // connection_count
        offsets = range(0, IMAGE_BYTES, size_bytes)
        targets = [[*target, f"--offset={offset}", f"--size={size_bytes}"] for offset in offsets]
        workload = Workload(pattern, "1m", connection_count, depth, is_verified=False)
        return run_workload(workload, targets, duration_seconds=None)

    def measure_workload(self, workload: Workload) -> Measurement:
        process_ids = self.cluster.list_process_ids()
        return run_workload(workload, self.targets, self.duration_seconds, process_ids)

    def measure_mixed_writes(self, depth: int) -> Measurement:
        workload = Workload("randwrite", "4k", len(self.targets), depth, MIXED_OPTIONS)
        measurement = self.measure_workload(workload)
        run_workload(Workload("read", "1m", len(self.targets)), self.targets, duration_seconds=None)
        return measurement

    def measure_final_fill(self) -> Measurement:
        return fill_until_refusal(self.cluster, SMALL_NODE_LAYOUT)

    def measure_job_file(self, path: Path) -> Measurement:
        return run_job_file(self.cluster, path, self.duration_seconds)


Job = Callable[[Testbed], Measurement]
# A gateway caches a block from its second read, so each of its passes is the first since a write.
IMAGE_JOBS: dict[str, Job] = {
    "import": Testbed.measure_import,
    "read-1m-depth-16": lambda testbed: testbed.measure_pass("read", 16),
    "export": Testbed.measure_export,
    "convert-to-volume": Testbed.measure_conversion,
    "read-1m-4-connections": lambda testbed: testbed.measure_pass("read", 16, 4),
    "write-1m-depth-16": lambda testbed: testbed.measure_pass("write", 16),
    "read-1m-depth-1": lambda testbed: testbed.measure_pass("read", 1),
}


def create_small_job(name: str) -> Job:
    if name in WORKLOAD_FILES:
        return lambda testbed: testbed.measure_job_file(WORKLOAD_FILES[name])
    return lambda testbed: testbed.measure_workload(JOBS[name].workload)


def create_volumes(cluster: QblockCluster, volume_count: int, size_bytes: int) -> list[Target]:
    targets = [cluster.create_volume(f"volume{index}", size_bytes) for index in range(volume_count)]
    fill_targets(targets)
    return targets


def create_small_volumes(cluster: QblockCluster) -> list[Target]:
    targets = create_volumes(cluster, VOLUME_COUNT, SMALL_VOLUME_BYTES)
    create_clones(cluster)
    return targets


@dataclass(frozen=True)
class Suite:
    jobs: dict[str, Job]
    create_targets: Callable[[QblockCluster], list[Target]] = lambda _cluster: []
    layout: Layout = LAYOUT


SUITES = {
    "image": Suite(IMAGE_JOBS),
    "small": Suite(
        {name: create_small_job(name) for name in (*FIO_JOB_NAMES, *WORKLOAD_FILES)},
        create_small_volumes,
    ),
    "full": Suite(
        {
            "mixed-depth-32": lambda testbed: testbed.measure_mixed_writes(32),
            "mixed-depth-2": lambda testbed: testbed.measure_mixed_writes(2),
        },
        lambda cluster: create_volumes(cluster, FULL_VOLUME_COUNT, FULL_VOLUME_BYTES),
    ),
    "fill": Suite({FILL_JOB_NAME: Testbed.measure_final_fill}, layout=SMALL_NODE_LAYOUT),
}


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("results", type=Path, help="CSV file to which the runs are appended")
    add(
        "suite",
        choices=SUITES,
        help="image: one volume of 1 GiB; small: eight of 64 MiB; full: forty that take 86%% of "
        "the quotas; fill: nodes of 256 MiB, up to the first ENOSPC",
    )
    add("executables", nargs="+", metavar="LABEL=PATH", help="the qblock binaries")
    add("--rounds", type=int, default=3, help="runs of each job (default: 3)")
    add("--seconds", type=float, default=2, help="duration of a timed job (default: 2)")
    add("--directory", type=Path, default="/var/tmp", help="parent of the temporary clusters")
    return parser


def run_suite(arguments: argparse.Namespace, executable: str, image_path: Path) -> None:
    """Uses a new cluster, whose files an import has to extend."""
    label, _, program = executable.partition("=")
    suite = SUITES[arguments.suite]
    with (
        tempfile.TemporaryDirectory(dir=image_path.parent) as directory,
        start_qblock(Path(program).resolve(), Path(directory), suite.layout) as cluster,
    ):
        testbed = Testbed(cluster, suite.create_targets(cluster), image_path, arguments.seconds)
        for name, measure_job in suite.jobs.items():
            measurement = replace(measure_job(testbed), system=label, job=name)
            append_measurement(arguments.results, measurement)


def select_figure(job: str) -> tuple[str, str]:
    """Returns the field of `Measurement` that the table shows for `job`, and its unit."""
    if job == FILL_JOB_NAME:
        return "fill_percent", "% of the quotas"
    return ("iops", "IOPS") if job in FIO_JOB_NAMES else ("megabytes_per_second", "MB/s")


def format_table(measurements: list[Measurement]) -> str:
    labels = list(dict.fromkeys(run.system for run in measurements))
    rows = []
    for job in dict.fromkeys(run.job for run in measurements):
        field, unit = select_figure(job)
        cells = (format_runs(list_figures(measurements, [label], job, field)) for label in labels)
        rows.append([f"`{job}`, {unit}", *cells])
    return format_markdown(["Job", *labels], rows)


def main() -> None:
    arguments = create_parser().parse_args()
    # Raising `KeyboardInterrupt` stops the clusters and deletes their files.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        image_path = Path(directory).resolve() / "image.raw"
        with image_path.open("wb") as image:
            if arguments.suite == "image":
                image.writelines(os.urandom(MIB) for _ in range(IMAGE_BYTES // MIB))
                os.fsync(image)
        for round_index in range(arguments.rounds):
            for executable in arguments.executables[:: (-1) ** round_index]:
                run_suite(arguments, executable, image_path)
    print(format_table(read_measurements(arguments.results)))


if __name__ == "__main__":
    main()
