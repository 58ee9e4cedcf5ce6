"""One round of measurements of each system, on a new cluster in an empty directory."""

import json
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from harness.ceph_cluster import start_ceph
from harness.cluster import MIB, Layout
from harness.fio import Target, Workload, fill_targets, run_workload
from harness.hardware import measure_hardware
from harness.jobs import (
    HEALTH_REPORT_DELAY_SECONDS,
    JOBS,
    SETTLING_SECONDS,
    RunOptions,
    create_filled_volumes,
    run_jobs,
)
from harness.measurement import Measurement
from harness.processes import run_command
from harness.qblock_cluster import QblockCluster, start_qblock
from harness.user_paths import USER_PATH_JOBS, measure_user_paths
from harness.workloads import WORKLOAD_FILES, measure_workloads

NEARLY_FULL_FRACTION = 0.94
# Log and metadata take at most 1% of a node of this size.
FULL_CLUSTER_LAYOUT = Layout(4096 * MIB)
PRESSURE_JOBS = {
    "pressure-85": "--fill 85%",
    "pressure-50": "--fill 50%",
    "pressure-94": "--fill 94% --quota 4GiB",
    # Has the data size of `pressure-94`.
    "pressure-50-large": "--fill 50% --quota 7700MiB",
}


def measure_ceph(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    with start_ceph(directory, options.layout) as cluster:
        yield from run_jobs(cluster, create_filled_volumes(cluster, options.layout), options)


def measure_qblock(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    with start_qblock(options.program, directory, options.layout) as cluster:
        yield from run_jobs(cluster, create_filled_volumes(cluster, options.layout), options)


def measure_full_qblock(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    options = replace(options, layout=FULL_CLUSTER_LAYOUT)
    with start_qblock(options.program, directory, options.layout) as cluster:
        targets = create_filled_volumes(cluster, options.layout)
        for name, measure in FULL_CLUSTER_JOBS.items():
            if options.is_selected(name):
                yield replace(measure(cluster, targets, options), job=name)


def measure_nearly_full_writes(
    cluster: QblockCluster, targets: Sequence[Target], options: RunOptions
) -> Measurement:
    missing_bytes = (NEARLY_FULL_FRACTION - cluster.measure_fill()) * options.layout.usable_bytes
    fill_targets([cluster.create_volume("filler", int(missing_bytes) // MIB * MIB)])
    time.sleep(SETTLING_SECONDS)
    fill_percent = 100 * cluster.measure_fill()
    workload, process_ids = JOBS["write-64k"].workload, cluster.list_process_ids()
    measurement = run_workload(workload, targets, options.duration_seconds, process_ids)
    return replace(measurement, fill_percent=fill_percent)


def measure_fill_at_first_refusal(
    cluster: QblockCluster, _targets: Sequence[Target], options: RunOptions
) -> Measurement:
    return fill_until_refusal(cluster, options.layout)


def fill_until_refusal(cluster: QblockCluster, layout: Layout) -> Measurement:
    target = cluster.create_volume("overflow", layout.usable_bytes)
    try:
        run_workload(Workload("write", "1m", 1, 1), [target], duration_seconds=None)
    except RuntimeError as error:
        if "No space left on device" not in str(error):
            raise
    time.sleep(HEALTH_REPORT_DELAY_SECONDS)
    return Measurement(system="", job="", fill_percent=100 * cluster.measure_fill())


# Ceph does not run these: it blocks writes without an error before it is 94% full.
FULL_CLUSTER_JOBS = {
    "full-write-64k": measure_nearly_full_writes,
    "full-first-refusal": measure_fill_at_first_refusal,
}


def measure_pressure(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    for name, job_options in PRESSURE_JOBS.items():
        if not options.is_selected(name):
            continue
        command = ["bench", "pressure", "--json", "--directory", directory, *job_options.split()]
        report = json.loads(run_command(options.program, *command))
        result = report["result"]
        yield Measurement(
            system="",
            job=name,
            iops=result["write_iops"],
            megabytes_per_second=result["write_megabytes_per_second"],
            p50_ms=result["small_writes"]["p50_ms"],
            p99_ms=result["small_writes"]["p99_ms"],
            p999_ms=result["small_writes"]["p999_ms"],
            max_ms=result["small_writes"]["max_ms"],
            server_cpu_seconds_per_gb=report["cpu_seconds_per_gigabyte"],
            write_amplification=report["disk_bytes_per_client_byte"],
            fill_percent=100 * report["fill"],
            read_p99_ms=result["reads"]["p99_ms"],
            demotion_count=sum(report["drop_counts"].get(key, 0) for key in ("cached", "surplus")),
        )


SYSTEMS: dict[str, Callable[[Path, RunOptions], Iterator[Measurement]]] = {
    "hardware": measure_hardware,
    "ceph": measure_ceph,
    "qblock": measure_qblock,
    "full": measure_full_qblock,
    "pressure": measure_pressure,
    "paths": measure_user_paths,
    "workloads": measure_workloads,
}
JOB_NAMES = [*JOBS, *FULL_CLUSTER_JOBS, *PRESSURE_JOBS, *USER_PATH_JOBS, *WORKLOAD_FILES]
