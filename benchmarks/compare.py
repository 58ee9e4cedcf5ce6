#!/usr/bin/env python3
"""Runs qblock and Ceph RBD alternately on the same fio jobs, and measures the hardware limits.

Appends every run to a CSV file, then prints a table and saves a plot of all runs in that file.
docs/benchmarks.md describes the jobs and lists the required packages.
"""

import argparse
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from harness.cluster import MIB, Layout
from harness.jobs import RunOptions
from harness.measurement import append_measurement, read_measurements
from harness.qblock_cluster import DEFAULT_PROGRAM
from harness.systems import JOB_NAMES, SYSTEMS
from harness.table import format_tables


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"jobs: {', '.join(JOB_NAMES)}",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("results", type=Path, help="CSV file to which the runs are appended")
    add(
        "--systems",
        nargs="+",
        choices=SYSTEMS,
        default=["hardware", "ceph", "qblock"],
        help="what each round measures; `full` fills qblock nodes of 4 GiB, "
        "`pressure` is `qblock bench pressure`, `workloads` is the job files in workloads/, "
        "and `paths` is the other operations that users wait for",
    )
    add("--jobs", nargs="+", default=["*"], metavar="GLOB", help="names of the jobs to run")
    add("--rounds", type=int, default=3, help="runs of each job; 0 only reports")
    add("--seconds", type=float, default=4, help="duration of a throughput job")
    add("--node-mib", type=int, default=2048, help="size of each of the six nodes or OSDs")
    add("--directory", type=Path, default="/var/tmp", help="parent of the temporary clusters")
    add("--program", type=Path, default=DEFAULT_PROGRAM, help="the qblock binary")
    add("--no-plot", action="store_true", help="do not draw the plot, which needs Matplotlib")
    return parser


def main() -> None:
    parser = create_parser()
    arguments = parser.parse_args()
    layout = Layout(arguments.node_mib * MIB)
    options = RunOptions(arguments.program.resolve(), layout, arguments.jobs, arguments.seconds)
    if not any(map(options.is_selected, JOB_NAMES)):
        parser.error(f"--jobs {' '.join(arguments.jobs)} matches no job")
    # Raising `KeyboardInterrupt` stops the clusters and deletes their files.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for system in arguments.systems * arguments.rounds:
        with tempfile.TemporaryDirectory(prefix=f"{system}-", dir=arguments.directory) as directory:
            for measurement in SYSTEMS[system](Path(directory).resolve(), options):
                measurement = replace(measurement, system=system)
                append_measurement(arguments.results, measurement)
                print(measurement.format_row(), file=sys.stderr)

    measurements = read_measurements(arguments.results)
    print(format_tables(measurements))
    if not arguments.no_plot:
        from harness.plot import save_plot

        plot_path = arguments.results.with_suffix(".svg")
        save_plot(measurements, plot_path)
        print(f"\np99 against throughput: {plot_path}")


if __name__ == "__main__":
    main()
