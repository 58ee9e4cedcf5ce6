#!/usr/bin/env python3
"""Checks promise 3 on real processes, with repeated gateway failures on full nodes.

Each round kills the gateways, all controllers and one node under load, and reads every block
through a newly started gateway. At the end of that node's outage, it reads again without another.
"""

import argparse
import collections
import errno
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import (
    BLOCK_BYTES,
    COMMAND_TRIM,
    COMMAND_WRITE,
    CONTROLLERS,
    LocalCluster,
    NbdConnection,
    parse_options,
)

REGION_BYTES = 4 << 20
REGIONS_PER_VOLUME = 8
VOLUME_COUNT = 4
GATEWAYS = ["gateway-0", "gateway-1"]
# Node count and quota. The volumes hold 128 MiB.
SCENARIOS = {"full-member": (3, "256MiB"), "full-cluster": (4, "64MiB"), "drain": (5, "128MiB")}


class Region:
    """A range of a volume with one request in flight, and its expected content."""

    def __init__(self, volume_index: int, offset: int, seed: float) -> None:
        self.volume_index, self.offset = volume_index, offset
        self.volume_name = f"volume-{volume_index}"
        self.random = random.Random(seed)
        self.content = bytearray(REGION_BYTES)
        # Equal to `content`, with the unanswered write applied.
        self.pending_content = bytearray(REGION_BYTES)
        self.event_counts: collections.Counter[str] = collections.Counter()

    def write_range(
        self, connection: NbdConnection, start: int, length: int, is_discard: bool = False
    ) -> None:
        data = bytes(length) if is_discard else self.random.randbytes(length)
        span = slice(start, start + length)
        self.pending_content[span] = data
        command, payload = (COMMAND_TRIM, b"") if is_discard else (COMMAND_WRITE, data)
        error = connection.send_request(command, self.offset + start, length, payload)
        assert error in (0, errno.ENOSPC), f"write to {self.volume_name} failed: error={error}"
        self.event_counts["writes_enospc" if error else "writes_acknowledged"] += 1
        self.content[span] = self.pending_content[span] = self.content[span] if error else data

    def write_until_disconnected(self, connection: NbdConnection) -> None:
        try:
            while True:
                unit = self.random.choice([1, 4096, BLOCK_BYTES, BLOCK_BYTES])
                max_length = self.random.choice([BLOCK_BYTES, BLOCK_BYTES, 256 << 10, 2 << 20])
                length = self.random.randint(1, max_length // unit) * unit
                start = self.random.randrange(0, REGION_BYTES - length + 1, unit)
                self.write_range(connection, start, length, self.random.random() < 0.03)
        except ConnectionError:
            self.event_counts["writes_disconnected"] += 1

    def verify_content(self, connection: NbdConnection, is_attached: bool) -> None:
        """Each block is wholly old or wholly new. Only an attached reader excludes the new one."""
        data = connection.read_range(self.offset, REGION_BYTES)
        for start in range(0, REGION_BYTES, BLOCK_BYTES):
            span = slice(start, start + BLOCK_BYTES)
            is_expected = data[span] in (self.content[span], self.pending_content[span])
            assert is_expected, f"wrong data in {self.volume_name}: offset={self.offset + start}"
        self.content[:] = data
        if is_attached:
            self.pending_content[:] = data
        self.event_counts["verified_blocks"] += REGION_BYTES // BLOCK_BYTES


class AvailabilityCheck:
    def __init__(self, cluster: LocalCluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.random = random.Random(options.seed)
        self.nodes = cluster.nodes
        self.regions = [
            Region(volume_index, index * REGION_BYTES, self.random.random())
            for volume_index in range(VOLUME_COUNT)
            for index in range(REGIONS_PER_VOLUME)
        ]
        self.executor = ThreadPoolExecutor(len(self.regions))

    def connect_region(self, region: Region, gateway_offset: int = 0) -> NbdConnection:
        address = self.cluster.addresses[(region.volume_index + gateway_offset) % len(GATEWAYS)]
        return NbdConnection(address, region.volume_name)

    def fill_volumes(self) -> None:
        if self.options.scenario == "full-member":
            # Three nodes cannot relocate, so repair fills node-0, which then lacks most blocks.
            self.cluster.run_command("node set-quota node-0 32MiB")
            self.cluster.kill_processes(["node-0"])
        for index in range(VOLUME_COUNT):
            size_bytes = (REGIONS_PER_VOLUME + 1) * REGION_BYTES
            self.cluster.run_command(f"volume create volume-{index} --size {size_bytes}")
        connections = [self.connect_region(region) for region in self.regions]
        for start in range(0, REGION_BYTES, 1 << 20):
            for region, connection in zip(self.regions, connections):
                region.write_range(connection, start, 1 << 20)
                if region.event_counts["writes_enospc"]:
                    return

    def attach_and_verify(self, region: Region) -> NbdConnection:
        connection = self.connect_region(region)
        unused_offset = REGIONS_PER_VOLUME * REGION_BYTES
        error = connection.send_request(COMMAND_TRIM, unused_offset, BLOCK_BYTES)
        assert error == 0, f"cannot attach {region.volume_name}: error={error}"
        region.verify_content(connection, is_attached=True)
        return connection

    def verify_through_new_gateways(self) -> None:
        self.cluster.kill_processes(GATEWAYS)
        self.cluster.start_processes(GATEWAYS)

        def verify_region(region: Region) -> None:
            region.verify_content(self.connect_region(region, 1), is_attached=False)

        list(self.executor.map(verify_region, self.regions))

    def run_round(self, round_index: int) -> None:
        # The same node stays down for all rounds of an outage.
        outage_index, outage_round = divmod(round_index, self.options.outage_rounds)
        outage_random = random.Random(f"{self.options.seed}-{outage_index}")
        first_node, second_node = outage_random.sample(self.nodes, 2)
        # A paused node misses the last writes, and loses them if it is then killed.
        paused_nodes = self.random.sample(self.nodes, self.random.choice([0, 1, 1, 2]))
        restarted_nodes = [name for name in self.nodes if self.random.random() < 0.4]
        early_nodes = [first_node] if self.random.random() < 0.25 else []
        print(f"{round_index=} {first_node=} {paused_nodes=} {restarted_nodes=}", flush=True)

        self.cluster.start_processes(CONTROLLERS + (self.nodes if outage_round == 0 else []))
        connections = list(self.executor.map(self.attach_and_verify, self.regions))
        load = self.executor.map(Region.write_until_disconnected, self.regions, connections)
        if self.options.scenario == "drain":
            action = "cancel-drain" if round_index % 4 == 3 else "drain"
            self.cluster.run_command(
                f"node {action} {self.nodes[round_index // 4 % len(self.nodes)]}"
            )
        self.cluster.kill_processes(early_nodes)
        time.sleep(self.random.uniform(0.5, 2.5))
        self.cluster.send_signal(paused_nodes, signal.SIGSTOP)
        time.sleep(self.random.choice([0.005, 0.02, 0.3]))
        self.cluster.kill_processes(GATEWAYS + CONTROLLERS + [first_node] + restarted_nodes)
        self.cluster.send_signal(paused_nodes, signal.SIGCONT)
        list(load)

        is_last_round = outage_round == self.options.outage_rounds - 1
        for absent_node in [first_node, second_node] if is_last_round else [first_node]:
            self.cluster.kill_processes([absent_node])
            self.cluster.start_processes(set(self.nodes) - {absent_node})
            self.verify_through_new_gateways()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument(
        "--outage-rounds", type=int, default=1, help="rounds for which one node stays down"
    )
    options = parse_options(parser, "target/availability")

    node_count, quota = SCENARIOS[options.scenario]
    with LocalCluster(options, node_count, quota, len(GATEWAYS)) as cluster:
        check, round_count = AvailabilityCheck(cluster, options), 0
        check.fill_volumes()
        deadline = time.monotonic() + options.seconds
        while time.monotonic() < deadline:
            check.run_round(round_count)
            round_count += 1
    event_counts = sum(
        (region.event_counts for region in check.regions), collections.Counter[str]()
    )
    report = {name: getattr(options, name) for name in ("scenario", "seed", "outage_rounds")}
    print(json.dumps({**report, "round_count": round_count, "event_counts": event_counts}))


if __name__ == "__main__":
    main()
