#!/usr/bin/env python3
"""Prints, as CSV, the latency of small writes while the cluster does each kind of background work.

The load is the verified open-loop mix of `qblock bench pressure`. Needs qemu-io and 12 GiB of disk.
"""

import argparse
import os
import signal
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.processes import is_process_running, run_command, wait_until
from harness.qblock_cluster import DEFAULT_PROGRAM, QblockCluster

CLUSTER_OPTIONS = "--detach --nbd-port 0 --quota 2GiB --gateways 6"
LOAD_OPTIONS = "--volumes 40 --size 16MiB --threads 4 --duration 6s"
LOAD_BYTES = 40 * 16 << 20
# Counters whose sum shows that the background work took place.
WORK_COUNTERS = (
    "drops_deleted_volume",
    "drops_surplus",
    "scrubbed_block_count",
    "repaired_block_count",
    "prewritten_bytes",
)


def sum_counters(cluster: QblockCluster, *names: str) -> list[int]:
    nodes = cluster.fetch_report("node", "list")
    return [sum(node["counters"].get(name, 0) for node in nodes) for name in names]


def run_scenarios(cluster: QblockCluster, gateways: list[str], request_rate: int) -> None:
    def measure_load(name: str, start_work: Callable[[], object]) -> None:
        options = f"--gateways {','.join(gateways)} --rate {request_rate} {LOAD_OPTIONS}"
        prefilled_bytes = sum_counters(cluster, "written_bytes")[0] + 2 * LOAD_BYTES
        with ThreadPoolExecutor() as executor:
            load = executor.submit(cluster.fetch_report, "bench", "load", *options.split())
            wait_until(lambda: sum_counters(cluster, "written_bytes")[0] >= prefilled_bytes, 30)
            time.sleep(0.5)
            before = sum_counters(cluster, *WORK_COUNTERS)
            work = executor.submit(start_work)
            time.sleep(4.5)
            after = sum_counters(cluster, *WORK_COUNTERS)
        work.result()
        report = load.result()
        worst_p99_ms = max(second["small_writes"]["p99_ms"] for second in report["seconds"])
        latencies = [report["small_writes"][field] for field in ("p50_ms", "p99_ms", "max_ms")]
        # A restart resets the node's counters.
        counts = [max(new - old, 0) for new, old in zip(after, before, strict=True)]
        print(name, *latencies, worst_p99_ms, report["error_count"], *counts, sep=",", flush=True)

    def run_qemu_io(*commands: str) -> None:
        options = [f"--cmd={command}" for command in commands]
        run_command("qemu-io", "--format=raw", "--discard=unmap", *options, cluster.get_uri("bulk"))

    def write_slowly() -> None:
        steps = ((f"write {index * 256}K 256K", "sleep 3") for index in range(1000))
        run_qemu_io(*(command for step in steps for command in step))

    print("work,p50_ms,p99_ms,max_ms,worst_second_p99_ms,error_count", *WORK_COUNTERS, sep=",")
    cluster.create_volume("bulk", 2 << 30)
    measure_load("file growth", write_slowly)
    run_qemu_io("write 0 1G", "write 1G 1G")
    measure_load("none", lambda: None)
    measure_load("overwrites at the rate of file growth", write_slowly)
    measure_load("discard of 2 GiB", lambda: run_qemu_io("discard 0 1G", "discard 1G 1G"))

    cluster.run("config", "set", "scrub_interval", "5s")
    run_qemu_io("write 0 1G", "write 1G 1G")
    measure_load("continuous scrub", lambda: None)
    cluster.run("config", "set", "scrub_interval", "7days")
    wait_until_unchanged(cluster, "scrubbed_block_count")

    process_id = cluster.get_first_node_process_id()
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not is_process_running(process_id))
    run_qemu_io("write 0 1G")
    measure_load("repair after a restart", cluster.restart_first_node)
    wait_until(cluster.is_healthy)
    measure_load("lowered quota", lambda: cluster.run("node", "set-quota", "node-1", "768MiB"))
    wait_until_unchanged(cluster, "block_written_bytes")
    cluster.run("node", "set-quota", "node-1", "2GiB")
    measure_load("deletion of 2 GiB", lambda: cluster.run("volume", "delete", "bulk", "--yes"))


def wait_until_unchanged(cluster: QblockCluster, counter_name: str) -> None:
    def is_unchanged() -> bool:
        before = sum_counters(cluster, counter_name)
        time.sleep(0.3)
        return sum_counters(cluster, counter_name) == before

    wait_until(is_unchanged)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--directory", default="/var/tmp", help="on the disk to measure")
    parser.add_argument("--rate", type=int, default=3000, help="requests per second")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        cluster = QblockCluster(arguments.program, Path(directory, "cluster"))
        report = cluster.fetch_report("cluster", "up", *CLUSTER_OPTIONS.split())
        try:
            cluster.gateway_address = report["gateway_addresses"][0]
            run_scenarios(cluster, report["gateway_addresses"], arguments.rate)
        finally:
            cluster.run("cluster", "down")


if __name__ == "__main__":
    main()
