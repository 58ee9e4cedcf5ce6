"""Running one fio workload against any engine."""

import json
import resource
from collections.abc import Sequence
from dataclasses import dataclass, replace

from harness.measurement import Measurement
from harness.processes import read_resource_usage, run_command

# The fio options that select one volume or file, starting with the engine.
Target = Sequence[str]

# With buffers in ordinary pages, fio can measure the disk's descriptor limit instead of its rate.
FIO_COMMAND = ("env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1", "fio")
COMMON_OPTIONS = (
    "--output-format=json",
    "--thread",
    "--direct=1",
    "--randrepeat=0",
    "--norandommap",
    "--refill_buffers",
    "--group_reporting",
    "--lat_percentiles=1",
    "--percentile_list=50:99:99.9",
)
# Writes give every page a header with its offset and checksum, and reads check both.
VERIFICATION_OPTIONS = (
    "--verify=crc32c",
    "--verify_interval=4k",
    "--verify_fatal=1",
    "--verify_state_save=0",
)
VERIFICATION_SECONDS = 0.5


@dataclass(frozen=True)
class Workload:
    pattern: str
    request_size: str
    volume_count: int = 8
    queue_depth: int = 16
    options: tuple[str, ...] = ()
    is_verified: bool = True

    @property
    def direction(self) -> str:
        return self.pattern.removeprefix("rand").partition(":")[0]


def create_nbd_target(uri: str) -> Target:
    """Sends no flush, so the server must reply to a write only once it is durable."""
    return ["--ioengine=nbd", f"--uri={uri}"]


def run_workload(
    workload: Workload,
    targets: Sequence[Target],
    duration_seconds: float | None,
    server_process_ids: Sequence[int] = (),
) -> Measurement:
    """Returns a measurement without names. `duration_seconds=None` covers the targets once."""
    if workload.direction == "write" or duration_seconds is None or not workload.is_verified:
        return measure_workload(workload, targets, duration_seconds, server_process_ids)
    # fio 3.33 ends a verifying read job after one volume size, even with `time_based`. The timed
    # run therefore does not verify, and a second run verifies the data in the caches that it filled.
    unverified = replace(workload, is_verified=False)
    measurement = measure_workload(unverified, targets, duration_seconds, server_process_ids)
    run_command(*FIO_COMMAND, *list_options(workload, targets, VERIFICATION_SECONDS))
    return measurement


def measure_workload(
    workload: Workload,
    targets: Sequence[Target],
    duration_seconds: float | None,
    server_process_ids: Sequence[int],
) -> Measurement:
    client_seconds, usage = read_child_cpu_seconds(), read_resource_usage(server_process_ids)
    output = run_command(*FIO_COMMAND, *list_options(workload, targets, duration_seconds))
    # The NBD engine prints a line for each connection before the report.
    report = json.loads(output[output.index("{") :])["jobs"][0][workload.direction]
    latency, gigabytes = report["lat_ns"], report["io_bytes"] / 1e9
    measurement = Measurement(
        system="",
        job="",
        iops=report["iops"],
        megabytes_per_second=report["bw_bytes"] / 1e6,
        p50_ms=latency["percentile"]["50.000000"] / 1e6,
        p99_ms=latency["percentile"]["99.000000"] / 1e6,
        p999_ms=latency["percentile"]["99.900000"] / 1e6,
        max_ms=latency["max"] / 1e6,
    )
    if not server_process_ids:
        return measurement
    final_usage = read_resource_usage(server_process_ids)
    disk_gigabytes = (final_usage.disk_written_bytes - usage.disk_written_bytes) / 1e9
    return replace(
        measurement,
        server_cpu_seconds_per_gb=(final_usage.cpu_seconds - usage.cpu_seconds) / gigabytes,
        client_cpu_seconds_per_gb=(read_child_cpu_seconds() - client_seconds) / gigabytes,
        write_amplification=disk_gigabytes / gigabytes if workload.direction == "write" else None,
    )


def fill_targets(targets: Sequence[Target]) -> Measurement:
    return run_workload(Workload("write", "1m", len(targets)), targets, duration_seconds=None)


def list_options(
    workload: Workload, targets: Sequence[Target], duration_seconds: float | None
) -> list[str]:
    options = [
        *COMMON_OPTIONS,
        f"--rw={workload.pattern}",
        f"--bs={workload.request_size}",
        f"--iodepth={workload.queue_depth}",
        *workload.options,
    ]
    if workload.is_verified:
        options += [*VERIFICATION_OPTIONS, f"--do_verify={int(workload.direction == 'read')}"]
    if duration_seconds is not None:
        options += ["--time_based", f"--runtime={duration_seconds * 1000:.0f}ms"]
    for index, target in enumerate(targets[: workload.volume_count]):
        options += [f"--name=job{index}", *target]
    return options


def read_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
