#!/usr/bin/env python3
"""Runs `qblock bench` scenarios on several executables in turn, and records every run as CSV.

One driver generates all load, so each executable gets the same workload and the same search.
"""

import argparse
import csv
import json
import shlex
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from harness.qblock_cluster import DEFAULT_PROGRAM

CONFIRMED_SEARCH = "pressure --duration 30s"
SCENARIOS = {
    "main": CONFIRMED_SEARCH,
    "tmpfs": f"{CONFIRMED_SEARCH} --directory /dev/shm",
    # Has the data size of `fill-94`.
    "fill-50": f"{CONFIRMED_SEARCH} --fill 50% --quota 7700MiB",
    "fill-94": f"{CONFIRMED_SEARCH} --fill 94% --quota 4GiB",
    "node-down": f"{CONFIRMED_SEARCH} --node-down",
    "fixed-rate": "pressure --rate 6000",
    "large-writer": "overload large-writer",
    "slow-and-silent": "overload slow-and-silent",
    "node-failure": "overload node-failure",
    "excess-load": "overload excess-load",
    "saturation": "overload saturation",
    "slow-node": "overload slow-node",
}
COLUMNS = ("scenario", "label", "run", "figure", "value")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("results", type=Path, help="CSV file to append to")
    add("executables", nargs="+", metavar="LABEL=FILE", help="the qblock executables to compare")
    add(
        "--scenarios",
        nargs="+",
        default=["main"],
        metavar="SCENARIO",
        help=f"{', '.join(SCENARIOS)}, or quoted arguments of `qblock bench`",
    )
    add("--rounds", type=int, default=3, help="runs of each scenario on each executable")
    add("--driver", type=Path, default=DEFAULT_PROGRAM, help="the qblock that generates the load")
    return parser


def run_scenario(driver: Path, scenario: str, executable: str) -> dict[str, float]:
    """Returns the scenario's figures. A failed run has only the figure `failed`."""
    arguments = shlex.split(SCENARIOS.get(scenario, scenario))
    command = [str(driver), "bench", *arguments, "--json", "--executable", executable]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if result.returncode != 0:
        return {"failed": 1}
    figures: dict[str, float] = json.loads(result.stdout)["figures"]
    return {name: round(value, 2) for name, value in figures.items()}


def append_rows(path: Path, rows: list[tuple[object, ...]]) -> None:
    with path.open("a", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        if file.tell() == 0:
            writer.writerow(COLUMNS)
        writer.writerows(rows)


def format_values(values: list[float]) -> str:
    runs = ", ".join(f"{value:g}" for value in values)
    return runs if len(values) == 1 else f"{statistics.median(values):g} ({runs})"


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    if not all("=" in text for text in arguments.executables):
        parser.error("name each executable as LABEL=FILE")
    executables = dict(text.split("=", 1) for text in arguments.executables)
    has_failed = False
    for scenario in arguments.scenarios:
        values: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        for run in range(1, arguments.rounds + 1):
            for label, executable in executables.items():
                figures = run_scenario(arguments.driver, scenario, executable)
                append_rows(
                    arguments.results, [(scenario, label, run, *item) for item in figures.items()]
                )
                for name, value in figures.items():
                    values[name][label].append(value)
        print(f"{scenario}: {' | '.join(executables)}")
        for name, runs in values.items():
            cells = (format_values(runs[label]) if runs[label] else "-" for label in executables)
            print(f" {name}: {' | '.join(cells)}", flush=True)
        has_failed |= "failed" in values
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
