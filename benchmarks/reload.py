#!/usr/bin/env python3
"""Measures the slowest write of many volumes while their gateway reloads, and while it does not."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.cluster import Layout
from harness.processes import run_command, wait_until
from harness.qblock_cluster import DEFAULT_PROGRAM, QblockCluster, start_qblock

VOLUME_BYTES = 4 << 20
RELOAD_INTERVAL_SECONDS = 1


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--program", type=Path, default=DEFAULT_PROGRAM)
    add("--directory", type=Path, default=Path("/var/tmp"), help="parent of the cluster")
    add("--volumes", type=int, nargs="+", default=[1, 50, 200], help="counts of writing volumes")
    add("--iops", type=int, default=2000, help="4 KiB writes per second of all volumes")
    add("--reloads", type=int, default=20)
    add("--cache-mib", type=int, default=0, help="snapshot data to read before each reload")
    add("--groups", type=int, default=384, help="placement groups of the cluster")
    snapshots_help = "snapshots of each of 3,000 further volumes; needs the example catalog_load"
    add("--snapshots", type=int, default=0, help=snapshots_help)
    return parser


def create_fio_command(uris: list[str], *options: str) -> list[str]:
    jobs = [option for uri in uris for option in ("--name=job", f"--uri={uri}")]
    common = ["--ioengine=nbd", "--thread", "--group_reporting", "--output-format=json"]
    return ["fio", *common, *options, *jobs]


def reload_gateway(cluster: QblockCluster) -> None:
    def count_starts() -> int:
        return (cluster.directory / "gateway-0/log").read_text().count("serving NBD")

    start_count = count_starts()
    os.kill(*cluster.list_process_ids("gateway-0"), signal.SIGHUP)
    wait_until(lambda: count_starts() > start_count, timeout_seconds=20)


def measure_slowest_write(
    cluster: QblockCluster, uris: list[str], options: argparse.Namespace, has_reloads: bool
) -> float:
    """Returns milliseconds. Fails if a write does."""
    load = ["--rw=randwrite", "--bs=4k", "--time_based", "--runtime=1h", "--ramp_time=2"]
    rate = [f"--rate_iops={options.iops // len(uris)}", "--rate_process=poisson"]
    report_path = cluster.directory / "fio.json"
    command = create_fio_command(uris, *load, *rate, f"--output={report_path}")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as fio:
        try:
            time.sleep(4 + len(uris) / 25)
            for _ in range(options.reloads):
                if options.cache_mib:
                    snapshot_uris = [cluster.get_uri("image@base")]
                    run_command(*create_fio_command(snapshot_uris, "--bs=1M", "--loops=3"))
                if has_reloads:
                    reload_gateway(cluster)
                time.sleep(RELOAD_INTERVAL_SECONDS)
            assert fio.poll() is None, "fio has failed"
        finally:
            fio.send_signal(signal.SIGINT)
    text = report_path.read_text()
    (job,) = json.loads(text[text.index("{") :])["jobs"]
    assert job["error"] == 0, f"error={job['error']}"
    return job["write"]["lat_ns"]["max"] / 1e6


def run_measurements(cluster: QblockCluster, options: argparse.Namespace) -> None:
    names = [f"disk-{index}" for index in range(max(options.volumes))]
    for name in names:
        cluster.create_volume(name, VOLUME_BYTES)
    if options.snapshots:
        loader = (options.program.parent / "examples/catalog_load", cluster.directory)
        run_command(*loader, "create", 3000, 0, 1)
        run_command(*loader, "snapshot", 3000, 0, options.snapshots)
    if options.cache_mib:
        cluster.create_volume("image", options.cache_mib << 20)
        run_command(*create_fio_command([cluster.get_uri("image")], "--rw=write", "--bs=1M"))
        cluster.run("snapshot", "create", "image@base")
    for count in options.volumes:
        uris = [cluster.get_uri(name) for name in names[:count]]
        without, during = (
            measure_slowest_write(cluster, uris, options, has_reloads)
            for has_reloads in (False, True)
        )
        print(f"{count} volumes: {during:.0f} ms, and {without:.0f} ms without reloads", flush=True)


def main() -> None:
    options = create_parser().parse_args()
    layout, group_option = Layout(node_bytes=3 << 30), f"--groups={options.groups}"
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_qblock(options.program, Path(directory), layout, group_option) as cluster,
    ):
        run_measurements(cluster, options)


if __name__ == "__main__":
    main()
