#!/usr/bin/env python3
"""Merges the JSON reports of all instances of `qblock bench distributed` into one.

Rates are summed. Percentiles cannot be merged, so each is given for the median and the worst instance.
"""

import json
import statistics
import sys
from itertools import zip_longest
from pathlib import Path
from typing import Any

Report = dict[str, Any]


def merge_latencies(reports: list[Report]) -> Report:
    summaries = [report["small_writes"] for report in reports]
    return {
        "median_p50_ms": statistics.median_high(summary["p50_ms"] for summary in summaries),
        "median_p99_ms": statistics.median_high(summary["p99_ms"] for summary in summaries),
        "worst_p99_ms": max(summary["p99_ms"] for summary in summaries),
        "max_ms": max(summary["max_ms"] for summary in summaries),
    }


def sum_field(reports: list[Report], name: str) -> int:
    return round(sum(report[name] for report in reports))


def merge_second(padded_seconds: tuple[Report | None, ...]) -> Report:
    seconds = [second for second in padded_seconds if second]
    megabytes = round(sum_field(seconds, "written_bytes") / 1e6)
    return {"write_megabytes_per_second": megabytes} | merge_latencies(seconds)


def merge_phase(name: str, phases: list[Report]) -> Report:
    fields = ["write_megabytes_per_second", "write_iops", "error_count", "out_of_space_count"]
    merged = {field: sum_field(phases, field) for field in fields} | merge_latencies(phases)
    if name in {"growth", "peak_64k"}:
        merged["seconds"] = list(
            map(merge_second, zip_longest(*(phase["seconds"] for phase in phases)))
        )
    return merged


def main() -> None:
    reports = [json.loads(Path(path).read_text()) for path in sys.argv[1:]]
    if not reports:
        sys.exit(f"usage: {sys.argv[0]} REPORT...")
    merged = {
        "instance_count": len(reports),
        "initial_fill": round(min(report["initial_fill"] for report in reports), 4),
        "fill_at_first_end": round(min(report["final_fill"] for report in reports), 4),
        "phases": {
            name: merge_phase(name, [report["phases"][name] for report in reports])
            for name in reports[0]["phases"]
        },
    }
    print(json.dumps(merged))


if __name__ == "__main__":
    main()
