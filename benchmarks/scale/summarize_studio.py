#!/usr/bin/env python3
"""Prints where the time of a studio run went, as Markdown tables.

DIRECTORY has one subdirectory per host, named after it, with the results of `run-studio`.
"""

import argparse
import bisect
import json
import re
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Record = dict[str, Any]
BUSY_STATES = ["cpu.user", "cpu.nice", "cpu.system", "cpu.irq", "cpu.softirq"]
WAITING_STATES = ["cpu.iowait", "cpu.steal", "cpu.idle"]
KERNEL_WORKERS = "kworker|jbd|loop"


@dataclass
class Step:
    name: str
    start_time: float
    end_times: dict[str, float]
    # Each host's report, and the merged one, if the step is a phase of load.
    reports: dict[str, Record] = field(default_factory=dict)
    summary: Record = field(default_factory=dict)


def read_records(path: Path) -> list[Record]:
    """Omits a last line that a power loss has cut off."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines]


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * quantile), len(ordered) - 1)]


def find_start_step(records: list[Record], start_time: float) -> Step:
    """A host has started once all its nodes are up."""
    node_counts, end_times = Counter(records[-1]["up_hosts"]), {}
    for record in reversed(records):
        for host, count in Counter(record["up_hosts"]).items():
            if count == node_counts[host]:
                end_times[host] = record["time"]
    return Step("start", start_time, end_times)


def find_repair_step(phase: Step) -> Step:
    """A host has finished its repair once its nodes have received their last copy."""
    samples, end_times = phase.summary["repair_samples"], {}
    for sample in reversed(samples):
        for host, size_bytes in sample["replaced_bytes_by_host"].items():
            if size_bytes == samples[-1]["replaced_bytes_by_host"][host] > 0:
                end_times[host] = phase.start_time + sample["elapsed_ms"] / 1e3
    return Step(
        f"replacement of {samples[-1]['replaced_megabytes']} MB", phase.start_time, end_times
    )


def merge_steps(logs: dict[str, list[Record]]) -> list[Step]:
    steps: list[Step] = []
    for index, first_record in enumerate(max(logs.values(), key=len)):
        records = {host: log[index] for host, log in logs.items() if index < len(log)}
        if first_record["name"] == "merge":
            steps[-1].summary = first_record["result"]
            if steps[-1].summary["repair_samples"]:
                steps.append(find_repair_step(steps[-1]))
            continue
        start_time = min(record["start_unix_seconds"] for record in records.values())
        step = Step(first_record["name"], start_time, {})
        for host, record in records.items():
            step.end_times[host] = record["start_unix_seconds"] + record["elapsed_seconds"]
            if "small_writes" in (record["result"] or {}):
                step.reports[host] = record["result"]
        steps.append(step)
    return [step for step in steps if step.end_times]


def compute_rates(samples: list[Record], start_time: float, end_time: float) -> Counter[str]:
    """Returns the increase per second of each total, between the samples nearest to both times."""
    times = [sample["time"] + 0.25 for sample in samples]
    first_index = min(bisect.bisect(times, start_time), len(samples) - 2)
    last_index = min(max(bisect.bisect(times, end_time), first_index + 1), len(samples) - 1)
    first, last = samples[first_index], samples[last_index]
    seconds = last["time"] - first["time"]
    return Counter({name: (value - first.get(name, 0)) / seconds for name, value in last.items()})


def compute_shares(rates: Counter[str], network_processes: str) -> dict[str, float]:
    """Returns the percentages of all cores' time."""

    def sum_rates(pattern: str) -> float:
        return sum(rate for name, rate in rates.items() if re.match(pattern, name))

    shares = {
        "qblock user": sum_rates(r"user\.(node|gateway|controller)$"),
        "qblock system": sum_rates(r"system\.(node|gateway|controller)$"),
        "load generator": sum_rates(r"(user|system)\.bench$"),
        "network": sum_rates(rf"(user|system)\.({network_processes})"),
        "kernel workers": sum_rates(rf"(user|system)\.({KERNEL_WORKERS})"),
    }
    shares["other"] = sum(rates[name] for name in BUSY_STATES) - sum(shares.values())
    shares |= {name.removeprefix("cpu."): rates[name] for name in WAITING_STATES}
    return {name: 100 * rate / sum(shares.values()) for name, rate in shares.items()}


def describe_times(step: Step) -> Record:
    row: Record = {"step": step.name}
    for name, quantile in {"50%, s": 0.5, "90%": 0.9, "last": 1.0}.items():
        row[name] = f"{get_quantile(step.end_times.values(), quantile) - step.start_time:.1f}"
    return row


def describe_latencies(step: Step) -> Record:
    def format_quantiles(kind: str, name: str, quantiles: list[float]) -> str:
        values = [report[kind][name] for report in step.reports.values()]
        return " / ".join(f"{get_quantile(values, quantile):.1f}" for quantile in quantiles)

    usage = step.summary.get("usage_per_request", {})
    return {
        "phase": step.name,
        "MB/s": step.summary.get("write_megabytes_per_second"),
        "p50, ms": format_quantiles("small_writes", "p50_ms", [0.5]),
        "p99: 50% / 90% / last": format_quantiles("small_writes", "p99_ms", [0.5, 0.9, 1.0]),
        "read p99": format_quantiles("reads", "p99_ms", [0.5]),
        "longest write": round(step.summary.get("longest_write_ms", 0)),
        "errors": step.summary.get("error_count"),
        "repairs": step.summary.get("repaired_block_count"),
    } | {name: usage.get(name) for name in ("busy_us", "node_us", "gateway_us", "packets")}


def describe_shares(
    step: Step, samples: dict[str, list[Record]], network_processes: str
) -> Iterator[Record]:
    """Yields the mean of all hosts until 90% had finished, and the last host's own figures.

    The last host of a phase of load is the one with the highest p99.
    """
    end_time = get_quantile(step.end_times.values(), 0.9)
    all_rates = [compute_rates(host, step.start_time, end_time) for host in samples.values()]
    names = {name for rates in all_rates for name in rates}
    mean = Counter({name: statistics.mean(rates[name] for rates in all_rates) for name in names})
    p99s = {host: report["small_writes"]["p99_ms"] for host, report in step.reports.items()}
    last_host = max((p99s or step.end_times).items(), key=lambda item: item[1])[0]
    last = compute_rates(samples[last_host], step.start_time, step.end_times[last_host])
    for label, rates in ((step.name, mean), (f"last: {last_host}", last)):
        shares = compute_shares(rates, network_processes)
        yield (
            {"step": label}
            | {name: round(share) for name, share in shares.items()}
            | {
                "nodes in run queue": f"{rates['node.run_queue_seconds']:.2f}",
                "disk requests in flight": f"{rates['disk.request_seconds']:.2f}",
                "disk MB/s": round(rates["disk.written_bytes"] / 1e6),
            }
        )


def print_table(rows: list[Record]) -> None:
    if rows:
        for cells in (rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)):
            print("|", " | ".join(map(str, cells)), "|")
        print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--network-processes",
        default="ksoftirqd",
        help="regular expression for the names of the processes that carry the network traffic",
    )
    arguments = parser.parse_args()
    hosts = {path.parent.name: path.parent for path in arguments.directory.glob("*/samples.jsonl")}
    samples = {host: read_records(path / "samples.jsonl") for host, path in hosts.items()}
    start_time = min(records[0]["time"] for records in samples.values())
    start_paths = arguments.directory.glob("*/start.jsonl")
    steps = [find_start_step(read_records(path), start_time) for path in start_paths]
    steps += merge_steps({host: read_records(path / "steps.jsonl") for host, path in hosts.items()})
    print_table([describe_times(step) for step in steps])
    print_table([describe_latencies(step) for step in steps if step.reports])
    print_table(
        [
            row
            for step in steps
            for row in describe_shares(step, samples, arguments.network_processes)
        ]
    )


if __name__ == "__main__":
    main()
