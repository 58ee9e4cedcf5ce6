"""The workstation workloads in `benchmarks/workloads`, which run in turn on one qblock cluster."""

import json
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import VOLUME_COUNT
from harness.fio import (
    COMMON_OPTIONS,
    FIO_COMMAND,
    VERIFICATION_OPTIONS,
    Target,
    Workload,
    create_nbd_target,
    run_workload,
)
from harness.jobs import RunOptions, create_filled_volumes
from harness.measurement import Measurement
from harness.processes import read_resource_usage, run_command
from harness.qblock_cluster import QblockCluster, start_qblock

WORKLOAD_FILES = {
    path.stem: path for path in sorted(Path(__file__).parents[1].glob("workloads/*.fio"))
}


def create_clones(cluster: QblockCluster) -> list[Target]:
    """Creates the clones that the job files name, from the last filled volume."""
    snapshot_name = f"volume{VOLUME_COUNT - 1}@golden"
    cluster.run("snapshot", "create", snapshot_name)
    names = [f"clone{index}" for index in range(VOLUME_COUNT)]
    for name in names:
        cluster.run("volume", "clone", snapshot_name, name)
    return [create_nbd_target(cluster.get_uri(name)) for name in names]


def measure_workloads(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    with start_qblock(options.program, directory, options.layout) as cluster:
        targets = create_filled_volumes(cluster, options.layout) + create_clones(cluster)
        for name, path in WORKLOAD_FILES.items():
            if options.is_selected(name):
                yield run_job_file(cluster, path, options.duration_seconds)
        # fio does not verify the reads of a mixed job, so this pass checks every page.
        run_workload(Workload("read", "1m", len(targets)), targets, duration_seconds=None)


def run_job_file(cluster: QblockCluster, path: Path, duration_seconds: float) -> Measurement:
    """Rates and CPU time cover reads and writes. Latencies are of writes, except `read_p99_ms`."""
    process_ids = cluster.list_process_ids()
    usage = read_resource_usage(process_ids)
    output = run_command(
        *("env", f"GATEWAY={cluster.gateway_address}", *FIO_COMMAND, "--ioengine=nbd"),
        *(*COMMON_OPTIONS, *VERIFICATION_OPTIONS, "--do_verify=0"),
        *("--time_based", f"--runtime={duration_seconds * 1000:.0f}ms", path),
    )
    final_usage = read_resource_usage(process_ids)
    report = json.loads(output[output.index("{") :])["jobs"][0]
    reads, writes = report["read"], report["write"]
    gigabytes = (reads["io_bytes"] + writes["io_bytes"]) / 1e9
    disk_bytes = final_usage.disk_written_bytes - usage.disk_written_bytes
    return Measurement(
        system="",
        job=path.stem,
        iops=reads["iops"] + writes["iops"],
        megabytes_per_second=(reads["bw_bytes"] + writes["bw_bytes"]) / 1e6,
        p50_ms=writes["lat_ns"]["percentile"]["50.000000"] / 1e6,
        p99_ms=writes["lat_ns"]["percentile"]["99.000000"] / 1e6,
        p999_ms=writes["lat_ns"]["percentile"]["99.900000"] / 1e6,
        max_ms=writes["lat_ns"]["max"] / 1e6,
        server_cpu_seconds_per_gb=(final_usage.cpu_seconds - usage.cpu_seconds) / gigabytes,
        write_amplification=disk_bytes / writes["io_bytes"],
        read_p99_ms=reads["lat_ns"]["percentile"]["99.000000"] / 1e6,
    )
