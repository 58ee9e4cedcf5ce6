#!/usr/bin/env python3
"""Prints this machine's CPU, disk and network totals as lines of JSON, until it is terminated."""

import argparse
import json
import os
import re
import time
from collections import Counter
from pathlib import Path

INTERVAL_SECONDS = 0.5
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
ROLES = {"node", "gateway", "controller", "bench"}


def read_cpu_totals() -> dict[str, float]:
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    totals = {
        f"cpu.{state}": int(ticks) / TICKS_PER_SECOND
        for state, ticks in zip(CPU_STATES, lines[0][1:], strict=False)
    }
    totals["context_switches"] = next(int(line[1]) for line in lines if line[0] == "ctxt")
    for path in Path("/proc/pressure").glob("*"):
        totals[f"pressure.{path.name}"] = int(path.read_text().split()[4].split("=")[1]) / 1e6
    return totals


def read_disk_totals(directory: Path) -> dict[str, float]:
    """Returns nothing if `directory` is not on a block device."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return {}
    fields = [int(field) for field in path.read_text().split()]
    return {
        "disk.requests": fields[0] + fields[4],
        "disk.written_bytes": fields[6] * SECTOR_BYTES,
        "disk.request_seconds": (fields[3] + fields[7]) / 1e3,
        "disk.busy_seconds": fields[9] / 1e3,
    }


def read_network_totals() -> dict[str, float]:
    totals: dict[str, float] = {}
    for path in Path("/sys/class/net").glob("*/statistics"):
        for name in ("tx_bytes", "rx_bytes", "tx_packets"):
            totals[f"network.{path.parent.name}.{name}"] = int((path / name).read_text())
    return totals


def read_process_totals(process_id: str) -> dict[str, float]:
    """Returns the process's CPU time under its qblock role, or its name without a number."""
    path = Path("/proc", process_id)
    head, tail = (path / "stat").read_text().rsplit(")", 1)
    name, fields = head.split("(", 1)[1], tail.split()
    totals: dict[str, float] = {}
    if name.startswith("qblock"):
        command = [*(path / "cmdline").read_text().split("\0"), ""][1]
        name = command if command in ROLES else "command"
    else:
        name = re.split(r"[/\d]", name)[0]
    if name == "node":
        # The main thread serves all requests.
        _, delay_nanoseconds, slice_count = (path / "schedstat").read_text().split()
        totals["node.run_queue_seconds"] = int(delay_nanoseconds) / 1e9
        totals["node.wake_ups"] = int(slice_count)
    totals[f"user.{name}"] = int(fields[11]) / TICKS_PER_SECOND
    totals[f"system.{name}"] = int(fields[12]) / TICKS_PER_SECOND
    return totals


class ProcessTotals:
    """Sums over all processes, including those that have exited since the first sample."""

    def __init__(self) -> None:
        self.totals_by_process: dict[str, dict[str, float]] = {}

    def read_totals(self) -> dict[str, float]:
        for process_id in filter(str.isdigit, os.listdir("/proc")):
            try:
                self.totals_by_process[process_id] = read_process_totals(process_id)
            except (FileNotFoundError, ProcessLookupError):
                continue
        sums: Counter[str] = Counter()
        for totals in self.totals_by_process.values():
            sums.update(totals)
        return {name: round(value, 3) for name, value in sums.items() if value}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="directory on the disk of the nodes")
    directory = parser.parse_args().directory
    processes = ProcessTotals()
    while True:
        sample = {"time": time.time()} | read_cpu_totals() | read_disk_totals(directory)
        sample |= read_network_totals() | processes.read_totals()
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
