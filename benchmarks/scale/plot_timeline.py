#!/usr/bin/env python3
"""Plots the JSON report of `qblock bench rack-loss` or `high-water`, or a merged growth report."""

import argparse
import json
from collections.abc import Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

# Each panel has an axis label, a factor, and a legend for each field.
Panel = tuple[str, float, dict[str, str]]
FAILURE_PANELS: list[Panel] = [
    ("required copies (%)", 100, {"max_fill": "fullest node", "mean_fill": "mean"}),
    ("repair backlog (groups)", 1, {"degraded_group_count": "groups with a dead member"}),
    ("moved (GB)", 1e-9, {"replaced_bytes": "repair", "relocated_bytes": "relocation"}),
]
GROWTH_PANELS: list[Panel] = [
    ("new blocks (GB/s)", 1e-3, {"write_megabytes_per_second": "all machines"}),
    ("write p99 (ms)", 1, {"median_p99_ms": "median machine", "worst_p99_ms": "worst machine"}),
]


def draw_panels(
    figure: Figure, panels: list[Panel], times: Sequence[float], samples: list[dict[str, float]]
) -> list[Axes]:
    all_axes = list(figure.subplots(len(panels), sharex=True))
    for axes, (axis_label, factor, legends) in zip(all_axes, panels, strict=True):
        for field, legend in legends.items():
            axes.plot(times, [sample[field] * factor for sample in samples], label=legend)
        axes.set_ylabel(axis_label)
        axes.grid(alpha=0.3)
    all_axes[-1].set_xlabel("seconds")
    return all_axes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    figure = Figure(figsize=(8, 7), layout="constrained")
    if samples := report.get("timeline"):
        times = [sample["elapsed_seconds"] for sample in samples]
        fill_axes, *_ = draw_panels(figure, FAILURE_PANELS, times, samples)
        for field, line_style in [("repair_limit", "--"), ("high_water", ":")]:
            fill_axes.axhline(report[field] * 100, color="gray", linestyle=line_style, label=field)
    else:
        samples = report["phases"]["growth"]["seconds"]
        _, latency_axes = draw_panels(figure, GROWTH_PANELS, range(len(samples)), samples)
        latency_axes.set_yscale("log")
    for axes in figure.axes:
        axes.legend()
    figure.savefig(arguments.image)


if __name__ == "__main__":
    main()
