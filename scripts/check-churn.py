#!/usr/bin/env python3
"""Checks on real processes that a cluster with free space refuses no write.

Writers store new ranges and discard their oldest ones at full speed, so the live data stays
constant while tombstones accumulate. After one fault, every write must still succeed, and the
volumes must equal a model in memory. A failure keeps the cluster directory.
"""

import argparse
import collections
import errno
import json
import random
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone

from local_cluster import (
    BLOCK_BYTES,
    COMMAND_TRIM,
    COMMAND_WRITE,
    CONTROLLERS,
    LocalCluster,
    NbdConnection,
    parse_options,
)

FAULTS = ["none", "kill", "pause", "drain", "quota", "controllers"]
MAX_REQUEST_BYTES = 1 << 20
COPY_COUNT = 3
DISCARDED_SAMPLE_COUNT = 64
MAX_LOG_LINES_PER_PROCESS = 8


@dataclass(frozen=True)
class Extent:
    offset: int
    length: int


class Writer:
    """One volume with one request in flight, and the model of its content."""

    def __init__(self, cluster: LocalCluster, index: int, options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.volume_name = f"volume-{index}"
        cluster.run_command(f"volume create {self.volume_name} --size 1TiB")
        address = cluster.addresses[index % len(cluster.addresses)]
        self.connection = NbdConnection(address, self.volume_name)
        self.random = random.Random(f"{options.seed}-{index}")
        self.filler = self.random.randbytes(BLOCK_BYTES - 8)
        capacity_bytes = options.nodes * (options.quota_mib << 20) // COPY_COUNT
        self.max_live_bytes = capacity_bytes * options.fill_percent // 100 // options.writers
        self.live_bytes = 0
        self.next_offset = 0
        self.live_extents: collections.deque[Extent] = collections.deque()
        self.discarded_extents: list[Extent] = []
        self.refused_extents: list[Extent] = []
        self.event_counts: collections.Counter[str] = collections.Counter()
        self.longest_write_seconds = 0.0

    def generate_content(self, extent: Extent) -> bytes:
        offsets = range(extent.offset, extent.offset + extent.length, BLOCK_BYTES)
        return b"".join(struct.pack(">Q", offset) + self.filler for offset in offsets)

    def write_new_extent(self) -> None:
        length = self.random.randint(1, MAX_REQUEST_BYTES // BLOCK_BYTES) * BLOCK_BYTES
        extent = Extent(self.next_offset, length)
        self.next_offset += length
        data = self.generate_content(extent)
        start_time = time.time()
        error = self.connection.send_request(COMMAND_WRITE, extent.offset, length, data)
        seconds = time.time() - start_time
        self.longest_write_seconds = max(self.longest_write_seconds, seconds)
        assert error in (0, errno.ENOSPC), f"write to {self.volume_name} failed: {extent} {error=}"
        self.event_counts["writes_enospc" if error else "writes_acknowledged"] += 1
        if error:
            self.refused_extents.append(extent)
            heading = f"ENOSPC after {seconds:.2f} s: {self.volume_name} {extent}"
            print("\n".join([heading, *read_log_lines(self.cluster, start_time)]), file=sys.stderr)
        else:
            self.live_extents.append(extent)
            self.live_bytes += length

    def discard_oldest_extent(self) -> None:
        extent = self.live_extents.popleft()
        error = self.connection.send_request(COMMAND_TRIM, extent.offset, extent.length)
        assert error == 0, f"discard in {self.volume_name} failed: {extent} {error=}"
        self.event_counts["discards_acknowledged"] += 1
        self.discarded_extents.append(extent)
        self.live_bytes -= extent.length

    def run_load(self, deadline: float) -> None:
        while time.monotonic() < deadline:
            self.write_new_extent()
            while self.live_bytes > self.max_live_bytes:
                self.discard_oldest_extent()

    def verify_content(self) -> None:
        sample_count = min(DISCARDED_SAMPLE_COUNT, len(self.discarded_extents))
        for extent in self.refused_extents + self.random.sample(
            self.discarded_extents, sample_count
        ):
            self.verify_extent(extent, bytes(extent.length))
        for extent in self.live_extents:
            self.verify_extent(extent, self.generate_content(extent))

    def verify_extent(self, extent: Extent, expected: bytes) -> None:
        is_expected = self.connection.read_range(extent.offset, extent.length) == expected
        assert is_expected, f"wrong data in {self.volume_name}: {extent}"
        self.event_counts["verified_blocks"] += extent.length // BLOCK_BYTES


def read_log_lines(cluster: LocalCluster, start_time: float) -> list[str]:
    """Returns the last log lines of each gateway and node since `start_time` minus one second."""
    timestamp = datetime.fromtimestamp(start_time - 1, timezone.utc).strftime(
        "%Y-%m-%dT%H:%M:%S.%f"
    )
    result = []
    for name in cluster.gateways + cluster.nodes:
        lines = (cluster.directory / name / "log").read_text().splitlines()
        recent_lines = [line for line in lines if line[:1].isdigit() and line >= timestamp]
        result += [f"  {name}: {line}" for line in recent_lines[-MAX_LOG_LINES_PER_PROCESS:]]
    return result


def inject_fault(cluster: LocalCluster, options: argparse.Namespace) -> None:
    node = random.Random(options.seed).choice(cluster.nodes)
    print(f"fault={options.fault} {node=}", file=sys.stderr)
    match options.fault:
        case "kill":
            cluster.kill_processes([node])
        case "pause":
            cluster.send_signal([node], signal.SIGSTOP)
        case "drain":
            cluster.run_command(f"node drain {node}")
        case "quota":
            cluster.run_command(f"node set-quota {node} {options.reduced_quota_mib}MiB")
        case "controllers":
            cluster.kill_processes(CONTROLLERS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--quota-mib", type=int, default=256)
    parser.add_argument("--reduced-quota-mib", type=int, default=24, help="for the fault `quota`")
    parser.add_argument("--fill-percent", type=int, default=10, help="before the fault")
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=25)
    parser.add_argument("--fault-after-seconds", type=float, default=3)
    options = parse_options(parser, "target/churn")

    with LocalCluster(
        options, options.nodes, f"{options.quota_mib}MiB", options.gateways
    ) as cluster:
        writers = [Writer(cluster, index, options) for index in range(options.writers)]
        deadline = time.monotonic() + options.seconds
        with ThreadPoolExecutor(len(writers)) as executor:
            load = executor.map(lambda writer: writer.run_load(deadline), writers)
            time.sleep(options.fault_after_seconds)
            inject_fault(cluster, options)
            list(load)
            list(executor.map(Writer.verify_content, writers))
        cluster.send_signal(cluster.nodes, signal.SIGCONT)

        event_counts = sum((writer.event_counts for writer in writers), collections.Counter[str]())
        report = {
            name: value
            for name, value in vars(options).items()
            if name not in ("qblock", "cluster")
        }
        longest_write_seconds = round(max(writer.longest_write_seconds for writer in writers), 2)
        report |= {"event_counts": event_counts, "longest_write_seconds": longest_write_seconds}
        print(json.dumps(report))
        if refused_count := event_counts["writes_enospc"]:
            sys.exit(f"{refused_count} writes got ENOSPC; the logs are in {options.cluster}")


if __name__ == "__main__":
    main()
