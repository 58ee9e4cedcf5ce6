#!/usr/bin/env python3
"""Measures snapshot streams, the mirror of many clones, and the cost of schedules under load."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from harness.processes import run_command, wait_until
from harness.qblock_cluster import DEFAULT_PROGRAM, QblockCluster

MIB = 1 << 20
RUN_COUNT = 3
LATENCY_KEYS = ("p50_ms", "p99_ms", "max_ms")


@contextmanager
def start_cluster(options: argparse.Namespace, quota_mib: int) -> Iterator[QblockCluster]:
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = QblockCluster(options.program, Path(directory) / "cluster")
        arguments = f"cluster up --detach --nbd-port 0 --nodes 6 --quota {quota_mib}MiB"
        report = cluster.fetch_report(*arguments.split())
        try:
            cluster.gateway_address = report["gateway_addresses"][0]
            cluster.run("pool", "create", "show")
            yield cluster
        finally:
            cluster.run("cluster", "down")


def write_data(cluster: QblockCluster, name: str, offset_mib: int, length_mib: int) -> None:
    job = f"--name=job --ioengine=nbd --rw=write --bs=1M --iodepth=8 --offset={offset_mib}M"
    uri = cluster.get_uri(name)
    run_command("fio", *job.split(), f"--size={length_mib}M", "--refill_buffers", f"--uri={uri}")


def measure_command(
    cluster: QblockCluster, arguments: str, source: str = os.devnull, target: str = os.devnull
) -> tuple[float, float]:
    """Returns the seconds, and the peak resident memory in MiB."""
    command = [str(cluster.program), *arguments.split(), "--cluster", str(cluster.directory)]
    with open(source, "rb") as stdin, open(target, "wb") as stdout:
        start_time = time.monotonic()
        process = subprocess.Popen(command, stdin=stdin, stdout=stdout)
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"command={command}"
    return time.monotonic() - start_time, usage.ru_maxrss / 1024


def measure_streams(options: argparse.Namespace) -> None:
    size_mib = options.size_mib
    with start_cluster(options, size_mib * 5 // 4 + 64) as cluster:
        image, stream = (str(cluster.directory / name) for name in ("image", "stream"))
        cluster.create_volume("disk", size_mib * MIB)
        write_data(cluster, "disk", 0, size_mib)
        cluster.run("snapshot", "create", "disk@a")
        export, send = "volume export disk@a -", "snapshot send disk@a"
        measure_command(cluster, export, target=image)
        measure_command(cluster, send, target=stream)
        os.sync()
        commands = [
            (export, os.devnull),
            (send, os.devnull),
            (f"volume import copy {image}", os.devnull),
            ("snapshot receive copy", stream),
        ]
        results: dict[str, list[tuple[float, float]]] = {arguments: [] for arguments, _ in commands}
        # The first round extends the nodes' files, so it only verifies the copies.
        for round_index in range(1 + options.rounds):
            for arguments, source in commands:
                results[arguments].append(measure_command(cluster, arguments, source))
                if "copy" not in arguments.split():
                    continue
                if round_index == 0:
                    run_command("sh", "-c", '"$0" volume export copy - --cluster "$1" | cmp - "$2"',
                                cluster.program, cluster.directory, image)  # fmt: skip
                cluster.run("volume", "delete", "copy", "--yes")
                wait_until(lambda: cluster.fetch_report("status")["stored_bytes"] <= size_mib * MIB)
        for arguments, (_, *runs) in results.items():
            rates = [round(size_mib / seconds) for seconds, _ in runs]
            peak_mib = max(memory_mib for _, memory_mib in runs)
            print(f"{arguments.split()[1]}: {rates} MiB/s, at most {peak_mib:.0f} MiB")


def measure_increments(options: argparse.Namespace) -> None:
    with start_cluster(options, options.size_mib * 5 // 4 + 512) as cluster:
        stream = cluster.directory / "stream"
        cluster.create_volume("disk", 1 << 40)
        write_data(cluster, "disk", 0, options.size_mib)
        cluster.run("snapshot", "create", "disk@0")
        measure_command(cluster, "snapshot send disk@0", target=str(stream))
        measure_command(cluster, "snapshot receive copy", source=str(stream))
        for index, change_mib in enumerate([3, 30, 300], 1):
            write_data(cluster, "disk", index * 300_000, change_mib)
            cluster.run("snapshot", "create", f"disk@{index}")
            send = f"snapshot send disk@{index} --from disk@{index - 1}"
            times = [measure_command(cluster, send, target=str(stream))[0] for _ in range(RUN_COUNT)]
            seconds, _ = measure_command(cluster, "snapshot receive copy", source=str(stream))
            print(
                f"change of {change_mib} MiB: {stream.stat().st_size} bytes, "
                f"send {min(times):.2f} to {max(times):.2f} s, receive {seconds:.2f} s"
            )


def create_volumes(count: int, create_volume: Callable[[int], object]) -> None:
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(create_volume, range(count)))


def measure_clones(options: argparse.Namespace) -> None:
    with start_cluster(options, 256) as source, start_cluster(options, 256) as target:
        source.create_volume("golden", 1 << 30)
        write_data(source, "golden", 0, 256)
        source.run("snapshot", "create", "golden@v1")
        create_volumes(
            200, lambda index: source.run("volume", "clone", "golden@v1", index, "--pool", "show")
        )
        for change_mib in (0, 0, 3):
            if change_mib:
                write_data(source, "7", 100, change_mib)
            start_time = time.monotonic()
            mirror = ("mirror", "run", "--once", "--pool", "show", "--source", source.directory)
            report, seconds = target.fetch_report(*mirror), time.monotonic() - start_time
            time.sleep(3)
            stored_bytes = target.fetch_report("status")["stored_bytes"]
            print(f"change of {change_mib} MiB: {report}, {seconds:.1f} s, {stored_bytes=}")


def measure_schedules(options: argparse.Namespace) -> None:
    """Each run of the load adds its own volumes, which join the pool."""
    with start_cluster(options, 768) as cluster:
        create = ("volume", "create", "--size", "100G", "--pool", "show")
        create_volumes(3000 - options.busy_count, lambda index: cluster.run(*create, index))
        load = f"bench load --json --volumes {options.busy_count} --size 4MiB --rate {options.rate}"
        command = [options.program, *load.split(), "--gateways", cluster.gateway_address]
        command += ["--duration", f"{options.period}s", "--cluster", cluster.directory]
        schedule = f"schedule create often --pool show --every {options.period}s --keep 1"
        for is_scheduled in [False, True] * RUN_COUNT:
            with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
                names: list[str] = []
                while len(names) < options.busy_count and process.poll() is None:
                    volumes = cluster.fetch_report("volume", "list")
                    names = [it["name"] for it in volumes if it["name"].startswith("bench")]
                with ThreadPoolExecutor(16) as executor:
                    for name in names:
                        executor.submit(cluster.run, "volume", "set", name, "--pool", "show")
                if is_scheduled:
                    cluster.run(*schedule.split())
                report = json.loads(process.communicate()[0])
            assert process.returncode == 0, "the load has failed"
            if is_scheduled:
                (status,) = cluster.fetch_report("schedule", "list")
                print(f"oldest snapshot: {status['snapshot_age_seconds']} s")
                cluster.run("schedule", "delete", "often")
            kinds = ("small_writes", "reads")
            latencies = {kind: [report[kind][key] for key in LATENCY_KEYS] for kind in kinds}
            print(f"{is_scheduled=}: {report['error_count']} errors, {LATENCY_KEYS}: {latencies}")
        print("scheduler's log:", (cluster.directory / "scheduler-0/log").read_text())


SCENARIOS = {
    "streams": measure_streams,
    "increments": measure_increments,
    "clones": measure_clones,
    "schedules": measure_schedules,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", choices=SCENARIOS)
    add("--program", type=Path, default=DEFAULT_PROGRAM)
    add("--directory", type=Path, default=Path("/var/tmp"), help="parent of the clusters")
    add("--size-mib", type=int, default=512, help="data in the volume of a stream")
    add("--rounds", type=int, default=RUN_COUNT, help="measured runs of each stream command")
    add("--busy-count", type=int, default=100, help="volumes with load, of the 3,000")
    add("--rate", type=int, default=2000, help="requests per second of the load")
    add("--period", type=int, default=60, help="seconds in the schedule's period and in each run")
    options = parser.parse_args()
    SCENARIOS[options.scenario](options)


if __name__ == "__main__":
    main()
