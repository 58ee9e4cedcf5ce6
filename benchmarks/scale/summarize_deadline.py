#!/usr/bin/env python3
"""Prints the results of `run_deadline.py` as Markdown. Times count from the start of the load."""

import argparse
import itertools
import json
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from deadline_load import BUCKETS_PER_DOUBLING
from summarize_studio import Record, read_records

STAGES = ("filling", "full", "trimmed", "verification")
KINDS = ("probe_new", "probe_read", "probe_overwrite", "new", "read", "overwrite", "trim")


def print_table(header: str, rows: Iterable[list[object]]) -> None:
    print(f"\n| {header} |\n|{' --- |' * (header.count('|') + 1)}")
    for row in rows:
        print("| " + " | ".join(map(str, row)) + " |")


def format_quantile(histogram: Counter[str], quantile: float) -> str:
    buckets = sorted(histogram, key=int)
    ranks = itertools.accumulate(histogram[bucket] for bucket in buckets)
    index = next(index for index, rank in enumerate(ranks) if rank >= quantile * histogram.total())
    return f"{2 ** (int(buckets[index]) / BUCKETS_PER_DOUBLING):.3f}"


def sum_counters(hosts: list[Record], field: str, key: str) -> Counter[str]:
    return sum((Counter(host[field].get(key, {})) for host in hosts), Counter())


def print_latencies(hosts: list[Record]) -> None:
    rows: list[list[object]] = []
    for stage, kind in itertools.product(STAGES, KINDS):
        if histogram := sum_counters(hosts, "histograms", f"{stage} {kind}"):
            statuses = sum_counters(hosts, "statuses", f"{stage} {kind}")
            quantiles = [format_quantile(histogram, quantile) for quantile in (0.5, 0.99, 1)]
            replies = ", ".join(f"{count} {name}" for name, count in statuses.most_common())
            rows.append([stage, kind, *quantiles, replies])
    print_table("Sent in stage | Kind | p50, s | p99, s | Longest, s | Replies", rows)


def interpolate_fill(samples: list[Record], time: float) -> float:
    for earlier, later in itertools.pairwise(samples):
        if time < later["time"] or later is samples[-1]:
            weight = (time - earlier["time"]) / (later["time"] - earlier["time"])
            weight = min(max(weight, 0), 1)
            return float(earlier["quota_fill"] * (1 - weight) + later["quota_fill"] * weight)
    return float("nan")


def print_events(hosts: list[Record], samples: list[Record], start_time: float) -> None:
    rows: list[list[object]] = []

    def add_row(name: str, times: list[float]) -> None:
        if times:
            figures = (min(times), statistics.median(times), max(times))
            fill = f"{interpolate_fill(samples, min(times)):.1%}"
            rows.append([name, len(times), *(f"{it - start_time:.1f}" for it in figures), fill])

    def list_reply_times(keys: list[str], index: int) -> list[float]:
        times = [
            [it["reply_times"][key][index] for key in keys if key in it["reply_times"]]
            for it in hosts
        ]
        return [min(host_times) for host_times in times if host_times]

    for stage in STAGES:
        add_row(f"Start of stage {stage}", [host["stage_times"][stage] for host in hosts])
    add_row("First ENOSPC", list_reply_times([f"{stage} new ENOSPC" for stage in STAGES], 0))
    print_table("Event | Hosts | First, s | Median, s | Last, s | Fill of quotas at first", rows)

    rows = []
    start_time = min(host["stage_times"]["trimmed"] for host in hosts)
    add_row("Last reply to a trim", list_reply_times(["trimmed trim ok"], 1))
    add_row("First success of a guest", list_reply_times(["trimmed new ok"], 0))
    add_row("First success of the probe", list_reply_times(["trimmed probe_new ok"], 0))
    add_row("Last ENOSPC", list_reply_times(["trimmed new ENOSPC"], 1))
    print_table("From the first trim | Hosts | First, s | Median, s | Last, s | Fill", rows)


def print_timeline(
    hosts: list[Record], samples: list[Record], start_time: float, step: int
) -> None:
    """A row has the last sample of its interval, but the most nodes that were down in it."""
    rows: list[list[object]] = []
    for index, group in itertools.groupby(samples, lambda it: int(it["time"] - start_time) // step):
        interval, sizes = list(group), Counter[str]()
        for offset in range(index * step, (index + 1) * step):
            sizes += sum_counters(hosts, "new_bytes", str(int(start_time) + offset))
        sample, totals = interval[-1], Counter(interval[-1]["totals"])
        down_counts = max((Counter(it["down_counts"]) for it in interval), key=Counter.total)
        received = [size for name, size in totals.items() if name.startswith("received_bytes_")]
        rows.append(
            [
                (index + 1) * step,
                *(round(sizes[name] / step / 1e6) for name in ("ok", "ENOSPC", "not_sent")),
                "{quota_fill:.1%} ({min_quota_fill:.0%} to {max_quota_fill:.0%})".format(**sample),
                totals["change_backlog_count"],
                round(sum(received) / 1e6),
                sample["replica_set_count"],
                f"{down_counts.total()} on {len(down_counts)}",
                sample["missing_member_count"],
                totals["repair_backlog_count"],
                max(it["unavailable_group_count"] for it in interval),
            ]
        )
    print_table(
        "Until, s | Stored, MB/s | Refused | Not sent | Fill of quotas | Pending changes | Moved, MB"
        " | Replica sets | Nodes down on hosts | Missing members | Repair backlog"
        " | Unavailable groups",
        rows,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the hosts' results, at any depth")
    parser.add_argument("--step", type=int, default=5, help="seconds per row of the timeline")
    options = parser.parse_args()
    results = [json.loads(path.read_text()) for path in options.directory.rglob("deadline-*.json")]
    hosts = [host for host in results if not host["has_fault"]]
    if not hosts:
        parser.error(f"{options.directory} has no deadline-*.json of a host without a fault")
    logs = {path.name: read_records(path) for path in options.directory.rglob("status-*.jsonl")}
    samples = logs.get("status-0.jsonl", [])
    start_time = min(host["stage_times"]["filling"] for host in hosts)

    omitted = set(range(hosts[0]["host_count"])) - {host["host_index"] for host in hosts}
    statuses = [Counter(it) for host in results for it in host["statuses"].values()]
    print(f"Hosts without a result or with a fault: {sorted(omitted)}.")
    print(f"Reads with wrong data: {sum(it['wrong_data'] for it in statuses)}.")
    print(f"Most CPU time of a load generator: {max(it['cpu_seconds'] for it in hosts):.1f} s.")
    print(
        f"Highest fill of the quotas: {max((it['quota_fill'] for it in samples), default=0):.1%}."
    )
    for sample in itertools.chain(*logs.values()):
        if "fault_time" in sample:
            print(f"Fault at {sample['fault_time'] - start_time:.1f} s.")
    print_latencies(hosts)
    print_events(hosts, samples, start_time)
    print_timeline(hosts, samples, start_time, options.step)


if __name__ == "__main__":
    main()
