#!/usr/bin/env python3
"""Checks promise 3 on real processes, with repeated gateway failures on full nodes.

Each round kills the gateways, all controllers and one node under load, and reads every block
through a newly started gateway. At the end of that node's outage, it reads again without another.
"""

import argparse
import collections
import errno
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK_BYTES = 64 << 10
REGION_BYTES = 4 << 20
REGIONS_PER_VOLUME = 8
VOLUME_COUNT = 4
GATEWAYS = ["gateway-0", "gateway-1"]
CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
COMMAND_READ, COMMAND_WRITE, COMMAND_TRIM = 0, 1, 4
# Node count and quota. The volumes hold 128 MiB.
SCENARIOS = {"full-member": (3, "256MiB"), "full-cluster": (4, "64MiB"), "drain": (5, "128MiB")}


class NbdConnection:
    def __init__(self, address, export_name):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=180)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.receive_bytes(18)
        option = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name))
        self.socket.sendall(option + export_name.encode())
        self.receive_bytes(10)

    def receive_bytes(self, length):
        data = self.reader.read(length)
        if len(data) < length:
            raise ConnectionError(f"connection closed after {len(data)} of {length} bytes")
        return data

    def send_request(self, command, offset, length, data=b""):
        """Returns the error number of the reply."""
        header = struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)
        self.socket.sendall(header + data)
        return struct.unpack(">IIQ", self.receive_bytes(16))[1]


class Region:
    """A range of a volume with one request in flight, and its expected content."""

    def __init__(self, volume_index, offset, seed):
        self.volume_index, self.offset = volume_index, offset
        self.volume_name = f"volume-{volume_index}"
        self.random = random.Random(seed)
        self.content = bytearray(REGION_BYTES)
        # Equal to `content`, with the unanswered write applied.
        self.pending_content = bytearray(REGION_BYTES)
        self.event_counts = collections.Counter()

    def write_range(self, connection, start, length, is_discard=False):
        data = bytes(length) if is_discard else self.random.randbytes(length)
        span = slice(start, start + length)
        self.pending_content[span] = data
        command, payload = (COMMAND_TRIM, b"") if is_discard else (COMMAND_WRITE, data)
        error = connection.send_request(command, self.offset + start, length, payload)
        assert error in (0, errno.ENOSPC), f"write to {self.volume_name} failed: error={error}"
        self.event_counts["writes_enospc" if error else "writes_acknowledged"] += 1
        self.content[span] = self.pending_content[span] = self.content[span] if error else data

    def write_until_disconnected(self, connection):
        try:
            while True:
                unit = self.random.choice([1, 4096, BLOCK_BYTES, BLOCK_BYTES])
                max_length = self.random.choice([BLOCK_BYTES, BLOCK_BYTES, 256 << 10, 2 << 20])
                length = self.random.randint(1, max_length // unit) * unit
                start = self.random.randrange(0, REGION_BYTES - length + 1, unit)
                self.write_range(connection, start, length, self.random.random() < 0.03)
        except ConnectionError:
            self.event_counts["writes_disconnected"] += 1

    def verify_content(self, connection, is_attached):
        """Each block is wholly old or wholly new. Only an attached reader excludes the new one."""
        error = connection.send_request(COMMAND_READ, self.offset, REGION_BYTES)
        assert error == 0, f"read of {self.volume_name} failed: offset={self.offset} error={error}"
        data = connection.receive_bytes(REGION_BYTES)
        for start in range(0, REGION_BYTES, BLOCK_BYTES):
            span = slice(start, start + BLOCK_BYTES)
            is_expected = data[span] in (self.content[span], self.pending_content[span])
            assert is_expected, f"wrong data in {self.volume_name}: offset={self.offset + start}"
        self.content[:] = data
        if is_attached:
            self.pending_content[:] = data
        self.event_counts["verified_blocks"] += REGION_BYTES // BLOCK_BYTES


class Cluster:
    def __init__(self, options):
        self.options = options
        self.random = random.Random(options.seed)
        node_count, quota = SCENARIOS[options.scenario]
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.stopped_names = set()
        self.addresses = self.run_command(
            f"cluster up --detach --nbd-port 0 --nodes {node_count} --racks {node_count} "
            f"--quota {quota} --gateways {len(GATEWAYS)}"
        )["gateway_addresses"]
        self.regions = [
            Region(volume_index, index * REGION_BYTES, self.random.random())
            for volume_index in range(VOLUME_COUNT)
            for index in range(REGIONS_PER_VOLUME)
        ]
        self.executor = ThreadPoolExecutor(len(self.regions))

    def run_command(self, arguments):
        command = [self.options.qblock, *arguments.split(), "--json"]
        output = subprocess.check_output([*command, "--cluster", self.options.cluster])
        return json.loads(output or "null")

    def send_signal(self, names, number):
        for name in set(names) - self.stopped_names:
            os.kill(int((self.options.cluster / name / "pid").read_text()), number)

    def kill_processes(self, names):
        self.send_signal(names, signal.SIGKILL)
        self.stopped_names.update(names)
        time.sleep(0.2)

    def start_processes(self, names):
        names = self.stopped_names.intersection(names)
        commands = [f"cluster start-process {name}" for name in names]
        list(self.executor.map(self.run_command, commands))
        self.stopped_names -= names

    def connect_region(self, region, gateway_offset=0):
        address = self.addresses[(region.volume_index + gateway_offset) % len(GATEWAYS)]
        return NbdConnection(address, region.volume_name)

    def fill_volumes(self):
        if self.options.scenario == "full-member":
            # Three nodes cannot relocate, so repair fills node-0, which then lacks most blocks.
            self.run_command("node set-quota node-0 32MiB")
            self.kill_processes(["node-0"])
        for index in range(VOLUME_COUNT):
            size_bytes = (REGIONS_PER_VOLUME + 1) * REGION_BYTES
            self.run_command(f"volume create volume-{index} --size {size_bytes}")
        connections = [self.connect_region(region) for region in self.regions]
        for start in range(0, REGION_BYTES, 1 << 20):
            for region, connection in zip(self.regions, connections):
                region.write_range(connection, start, 1 << 20)
                if region.event_counts["writes_enospc"]:
                    return

    def attach_and_verify(self, region):
        connection = self.connect_region(region)
        unused_offset = REGIONS_PER_VOLUME * REGION_BYTES
        error = connection.send_request(COMMAND_TRIM, unused_offset, BLOCK_BYTES)
        assert error == 0, f"cannot attach {region.volume_name}: error={error}"
        region.verify_content(connection, is_attached=True)
        return connection

    def verify_through_new_gateways(self):
        self.kill_processes(GATEWAYS)
        self.start_processes(GATEWAYS)

        def verify_region(region):
            region.verify_content(self.connect_region(region, 1), is_attached=False)

        list(self.executor.map(verify_region, self.regions))

    def run_round(self, round_index):
        # The same node stays down for all rounds of an outage.
        outage_index, outage_round = divmod(round_index, self.options.outage_rounds)
        outage_random = random.Random(f"{self.options.seed}-{outage_index}")
        first_node, second_node = outage_random.sample(self.nodes, 2)
        # A paused node misses the last writes, and loses them if it is then killed.
        paused_nodes = self.random.sample(self.nodes, self.random.choice([0, 1, 1, 2]))
        restarted_nodes = [name for name in self.nodes if self.random.random() < 0.4]
        early_nodes = [first_node] if self.random.random() < 0.25 else []
        print(f"{round_index=} {first_node=} {paused_nodes=} {restarted_nodes=}", flush=True)

        self.start_processes(CONTROLLERS + (self.nodes if outage_round == 0 else []))
        connections = list(self.executor.map(self.attach_and_verify, self.regions))
        load = self.executor.map(Region.write_until_disconnected, self.regions, connections)
        if self.options.scenario == "drain":
            action = "cancel-drain" if round_index % 4 == 3 else "drain"
            self.run_command(f"node {action} {self.nodes[round_index // 4 % len(self.nodes)]}")
        self.kill_processes(early_nodes)
        time.sleep(self.random.uniform(0.5, 2.5))
        self.send_signal(paused_nodes, signal.SIGSTOP)
        time.sleep(self.random.choice([0.005, 0.02, 0.3]))
        self.kill_processes(GATEWAYS + CONTROLLERS + [first_node] + restarted_nodes)
        self.send_signal(paused_nodes, signal.SIGCONT)
        list(load)

        is_last_round = outage_round == self.options.outage_rounds - 1
        for absent_node in [first_node, second_node] if is_last_round else [first_node]:
            self.kill_processes([absent_node])
            self.start_processes(set(self.nodes) - {absent_node})
            self.verify_through_new_gateways()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--qblock", default="target/release/qblock")
    parser.add_argument("--cluster", type=Path, default="target/availability")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument(
        "--outage-rounds", type=int, default=1, help="rounds for which one node stays down"
    )
    options = parser.parse_args()
    if options.cluster.exists():
        parser.error(f"{options.cluster} exists; delete it or pass another directory as --cluster")

    cluster, round_count = Cluster(options), 0
    try:
        cluster.fill_volumes()
        deadline = time.monotonic() + options.seconds
        while time.monotonic() < deadline:
            cluster.run_round(round_count)
            round_count += 1
    finally:
        cluster.run_command("cluster down")
    shutil.rmtree(options.cluster)
    event_counts = sum((region.event_counts for region in cluster.regions), collections.Counter())
    report = {name: getattr(options, name) for name in ("scenario", "seed", "outage_rounds")}
    print(json.dumps({**report, "round_count": round_count, "event_counts": event_counts}))


if __name__ == "__main__":
    main()
