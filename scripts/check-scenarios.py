#!/usr/bin/env python3
"""Checks documented behavior that the fault harness does not reach, on real processes.

Each scenario compares the volumes with a model in memory. A failure keeps the cluster directory.
"""

import argparse
import collections
import errno
import json
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

from local_cluster import (
    BLOCK_BYTES,
    COMMAND_TRIM,
    COMMAND_WRITE,
    CONTROLLERS,
    LocalCluster,
    NbdConnection,
    parse_options,
)

MIB = 1 << 20
event_counts: collections.Counter[str] = collections.Counter()


class Volume:
    """A volume or snapshot, its expected content, and one connection to it."""

    def __init__(self, cluster: LocalCluster, name: str, content: bytes | bytearray) -> None:
        self.cluster, self.name, self.content = cluster, name, bytearray(content)
        self.connect()

    def connect(self) -> None:
        self.connection = NbdConnection(self.cluster.addresses[0], self.name)

    def write_range(self, offset: int, length: int, is_discard: bool = False) -> None:
        data = bytes(length) if is_discard else random.randbytes(length)
        command, payload = (COMMAND_TRIM, b"") if is_discard else (COMMAND_WRITE, data)
        start_time = time.monotonic()
        error = self.connection.send_request(command, offset, length, payload)
        assert error == 0, f"write to {self.name} failed: {offset=} {length=} {error=}"
        self.content[offset : offset + length] = data
        milliseconds = round((time.monotonic() - start_time) * 1000)
        event_counts["longest_write_ms"] = max(event_counts["longest_write_ms"], milliseconds)
        event_counts["writes_acknowledged"] += 1

    def write_random_ranges(self, count: int, discard_probability: float = 0.1) -> None:
        for _ in range(count):
            length = random.randint(1, random.choice([4096, 4 * BLOCK_BYTES]))
            offset = random.randrange(len(self.content) - length)
            self.write_range(offset, length, random.random() < discard_probability)

    def create_snapshot(self, name: str) -> "Volume":
        self.cluster.run_command(f"snapshot create {self.name}@{name}")
        return Volume(self.cluster, f"{self.name}@{name}", self.content)

    def list_wrong_offsets(self) -> list[int]:
        """Reads the volume through a new connection, and returns the offset of each wrong MiB."""
        self.connect()
        event_counts["verified_blocks"] += len(self.content) // BLOCK_BYTES
        return [
            offset
            for offset in range(0, len(self.content), MIB)
            if self.connection.read_range(offset, MIB) != self.content[offset : offset + MIB]
        ]


def create_volume(cluster: LocalCluster, name: str, size_mib: int) -> Volume:
    """Creates a volume and fills it with random data."""
    cluster.run_command(f"volume create {name} --size {size_mib}MiB")
    volume = Volume(cluster, name, bytes(size_mib * MIB))
    for index in range(size_mib):
        volume.write_range(index * MIB, MIB)
    return volume


def verify_volumes(volumes: list[Volume]) -> None:
    for volume in volumes:
        offsets = volume.list_wrong_offsets()
        assert not offsets, f"wrong data in {volume.name}: {offsets=}"


def verify_without_node(cluster: LocalCluster, volumes: list[Volume], node: str) -> None:
    """Kills `node` and the gateway, and reads through a new gateway, whose cache is empty."""
    cluster.kill_processes([node, *cluster.gateways])
    cluster.start_processes(cluster.gateways)
    verify_volumes(volumes)


def is_command_successful(cluster: LocalCluster, arguments: str) -> bool:
    try:
        cluster.run_command(arguments)
    except subprocess.CalledProcessError:
        return False
    return True


def wait_until(condition: Callable[[], bool], timeout_seconds: int = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false: {timeout_seconds=}"
        time.sleep(0.5)


def wait_until_healed(cluster: LocalCluster) -> None:
    cluster.start_processes(CONTROLLERS + cluster.nodes)
    wait_until(lambda: cluster.run_command("status")["health"] == "ok")
    wait_until(lambda: is_command_successful(cluster, "fsck"))
    wait_until(lambda: cluster.run_command("fsck")["under_replicated_count"] == 0)


@contextmanager
def overwrite_in_background(volume: Volume) -> Iterator[None]:
    stop_event = Event()

    def overwrite_until_stopped() -> None:
        while not stop_event.wait(0.005):
            volume.write_random_ranges(1, discard_probability=0)

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(overwrite_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
        load.result()


def check_upgrade(options: argparse.Namespace) -> None:
    """Follows the changelog's steps on data that --previous-qblock wrote."""
    previous_options = argparse.Namespace(qblock=options.previous_qblock, cluster=options.cluster)
    with LocalCluster(previous_options, random.randint(3, 6), "256MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 32)
        volume.write_random_ranges(500)
        snapshot = volume.create_snapshot("first")
        cluster.run_command("volume clone volume@first clone")
        clone = Volume(cluster, "clone", snapshot.content)
        cluster.kill_processes(cluster.nodes[:1])
        volumes = [volume, clone, create_volume(cluster, "missed", 48)]
        for writable in volumes:
            writable.write_random_ranges(300)
        if options.seed % 2:
            cluster.kill_processes(cluster.gateways + CONTROLLERS + cluster.nodes)
        cluster.run_command("cluster down")

        cluster.qblock_path = options.qblock
        cluster.stopped_names.clear()
        cluster.run_command("cluster up --detach")
        verify_without_node(cluster, [*volumes, snapshot], cluster.nodes[1])
        wait_until_healed(cluster)
        volumes.append(create_volume(cluster, "new", 16))
        for writable in volumes:
            writable.write_random_ranges(300)
        verify_without_node(cluster, [*volumes, snapshot], cluster.nodes[2])


def check_bit_flips(options: argparse.Namespace) -> None:
    """Damaged data is never returned, whichever file of one node is damaged."""
    with LocalCluster(options, 3, "128MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 64)
        for node, file_name in zip(cluster.nodes, ["store.data", "store.table", "store.data"]):
            volume.write_random_ranges(500)
            wait_until_healed(cluster)
            cluster.kill_processes([node, *cluster.gateways])
            path = cluster.directory / node / "data" / file_name
            data = bytearray(path.read_bytes())
            for _ in range(400):
                data[random.randrange(len(data))] ^= 1 << random.randrange(8)
                event_counts["bit_flips"] += 1
            path.write_bytes(data)
            cluster.start_processes([node, *cluster.gateways])
            verify_volumes([volume])
            wait_until_healed(cluster)
            verify_without_node(cluster, [volume], cluster.nodes[cluster.nodes.index(node) - 1])


def check_fencing(options: argparse.Namespace) -> None:
    """A connection that precedes a revert or a forced detach cannot write."""
    with LocalCluster(options, 4, "128MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 8)
        snapshot = volume.create_snapshot("first")
        for is_revert in [True, False] * 8:
            volume.write_random_ranges(50)
            if is_revert:
                cluster.run_command("snapshot revert volume@first --yes --force")
                volume.content[:] = snapshot.content
            else:
                cluster.run_command("volume detach volume --force")
            for offset in range(0, len(volume.content), MIB):
                error = volume.connection.send_request(COMMAND_WRITE, offset, 1, b"x")
                assert error == errno.EPERM, f"old connection: {is_revert=} {offset=} {error=}"
                event_counts["writes_eperm"] += 1
            verify_volumes([volume, snapshot])


def check_resent_writes(options: argparse.Namespace) -> None:
    """The unanswered writes of a closed connection do not overwrite those of a new one."""
    with LocalCluster(options, 3, "128MiB", 1) as cluster, ThreadPoolExecutor(1) as executor:
        volume = create_volume(cluster, "volume", 4)
        header = struct.pack(">IHHQQI", 0x25609513, 0, COMMAND_WRITE, 0, 0, MIB)
        for _ in range(40):
            cluster.send_signal(cluster.nodes[:2], signal.SIGSTOP)
            for _ in range(random.randint(1, 8)):
                volume.connection.socket.sendall(header + random.randbytes(MIB))
            if random.random() < 0.5:
                linger = struct.pack("ii", 1, 0)
                volume.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
            volume.connection.reader.close()
            volume.connection.socket.close()
            volume.connect()
            write = executor.submit(volume.write_range, 0, MIB)
            time.sleep(random.uniform(0, 0.2))
            cluster.send_signal(cluster.nodes[:2], signal.SIGCONT)
            write.result()
            time.sleep(0.2)
            verify_volumes([volume])
            event_counts["closed_connections"] += 1


def check_controller_loss(options: argparse.Namespace) -> None:
    """A rebuild of wiped or rolled-back controllers keeps all volumes and their identifiers."""
    with LocalCluster(options, 4, "256MiB", 1) as cluster:
        volumes = []
        for index in range(6):
            paths = [cluster.directory / name / "data" for name in CONTROLLERS]
            cluster.kill_processes(CONTROLLERS)
            for path in paths:
                shutil.copytree(path, path.with_name("image"))
            wait_until_healed(cluster)
            volumes.append(create_volume(cluster, f"volume-{index}", 4))
            cluster.kill_processes(CONTROLLERS)
            for path in paths:
                shutil.rmtree(path)
                path.with_name("image").rename(path)
                if index % 2:
                    shutil.rmtree(path)
            cluster.start_processes(CONTROLLERS)
            wait_until(lambda: is_command_successful(cluster, "controller rebuild --yes"))
            wait_until_healed(cluster)
            cluster.run_command(f"volume create empty-{index} --size 4MiB")
            volumes.append(Volume(cluster, f"empty-{index}", bytes(4 * MIB)))
            verify_volumes(volumes)
            volumes[0].write_random_ranges(20)
            event_counts["rebuilds"] += 1


def check_group_loss(options: argparse.Namespace) -> None:
    """After two disks are lost, `group rebuild` names every MiB whose content changes."""
    with LocalCluster(options, 6, "128MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 64)
        survivor, *lost_nodes = cluster.run_command("block locate volume 0")["replica_set"]
        cluster.kill_processes([survivor])
        volume.write_range(0, 8 * MIB)
        cluster.kill_processes([*lost_nodes, *cluster.gateways])
        cluster.start_processes([survivor, *cluster.gateways])
        for node in lost_nodes:
            wait_until(lambda: is_command_successful(cluster, f"node remove {node} --force"))
            cluster.nodes.remove(node)
        report = cluster.run_command("group rebuild --yes")
        wait_until_healed(cluster)
        listed = [
            entry["stripe_indexes"] for entry in report["volumes"] if entry["name"] == "volume"
        ]
        changed_indexes = {offset // MIB for offset in volume.list_wrong_offsets()}
        assert changed_indexes <= set(listed[0]) & set(range(8)), f"{changed_indexes=} {listed=}"
        event_counts.update(changed_mib=len(changed_indexes), listed_mib=len(listed[0]))


def check_images(options: argparse.Namespace) -> None:
    """An export equals the import, and an import that does not fit leaves nothing behind."""
    with LocalCluster(options, 3, "64MiB", 1) as cluster:
        source, target = cluster.directory / "source.raw", cluster.directory / "target.raw"
        for size in [512, 4096, BLOCK_BYTES + 512, MIB - 512, 33 * MIB]:
            source.write_bytes(random.randbytes(size // 2) + bytes(size // 2))
            cluster.run_command(f"volume import image {source}")
            cluster.run_command(f"volume export image {target} --force")
            assert source.read_bytes() == target.read_bytes(), f"the export differs: {size=}"
            cluster.run_command("volume delete image --yes")
            event_counts["images"] += 1
        source.write_bytes(random.randbytes(80 * MIB))
        assert not is_command_successful(cluster, f"volume import image {source}")
        wait_until(lambda: cluster.run_command("status")["nodes"][0]["used_bytes"] == 0)


def check_roles(options: argparse.Namespace) -> None:
    """Only an admin's certificate can change volumes, nodes or settings."""
    with LocalCluster(options, 4, "64MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 4)
        snapshot = volume.create_snapshot("first")
        commands = [
            "volume create other --size 1MiB",
            "volume delete volume --yes --force",
            "volume resize volume --size 1GiB",
            "volume clone volume@first other",
            "snapshot create volume@second",
            "snapshot revert volume@first --yes --force",
            "snapshot delete volume@first --yes",
            "node drain node-0",
            "node set-quota node-0 32MiB",
            "config set high_water 90%",
        ]
        for role in ["node", "gateway", "monitor"]:
            directory = cluster.directory / f"{role}-credentials"
            cluster.run_command(f"credentials issue {role} {role}-9 --output {directory}")
            for arguments in commands:
                command = [options.qblock, *arguments.split(), "--cluster", str(directory)]
                assert subprocess.call(command) == 1, f"not refused: {role=} {arguments=}"
                event_counts["refused_commands"] += 1
        volume.write_random_ranges(10)
        verify_volumes([volume, snapshot])


def check_repair_limit(options: argparse.Namespace) -> None:
    """Repair that does not fit stops at `repair_limit`, and overwrites and deletions continue."""
    with LocalCluster(options, 6, "256MiB", 1) as cluster:
        cluster.run_command("config set replacement_grace_period 10s")
        volume = create_volume(cluster, "volume", 360)
        create_volume(cluster, "deleted", 64)
        cluster.kill_processes(cluster.nodes[:1])
        with overwrite_in_background(volume):
            for _ in range(40):
                time.sleep(1)
                for node in cluster.run_command("status")["nodes"][1:]:
                    permille = 1000 * node["required_bytes"] // node["capacity_bytes"]
                    event_counts["max_fill_permille"] = max(
                        event_counts["max_fill_permille"], permille
                    )
                    paths = list((cluster.directory / node["name"] / "data").iterdir())
                    assert sum(path.stat().st_size for path in paths) <= node["quota_bytes"], node
                    assert not any(path.stat().st_mode & 0o077 for path in paths), paths
            assert event_counts["max_fill_permille"] <= 980, event_counts
            cluster.run_command("volume delete deleted --yes --force")
            wait_until(lambda: cluster.run_command("fsck")["under_replicated_count"] == 0)
        verify_without_node(cluster, [volume], cluster.nodes[1])


def check_rolling_restart(options: argparse.Namespace) -> None:
    """Writes see no error while each host restarts after `maintenance check`."""
    with LocalCluster(options, 6, "128MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 128)
        with overwrite_in_background(volume):
            for node in cluster.nodes * 2:
                wait_until(
                    lambda: is_command_successful(cluster, f"maintenance check --host {node}")
                )
                cluster.kill_processes([node])
                cluster.start_processes([node])
                event_counts["restarts"] += 1
        verify_volumes([volume])


def check_long_outage(options: argparse.Namespace) -> None:
    """An outage beyond the default grace period ends in a replacement, without a failed write."""
    with LocalCluster(options, 4, "256MiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 192)
        with overwrite_in_background(volume):
            cluster.kill_processes(cluster.nodes[:1])
            wait_until(lambda: cluster.run_command("status")["nodes"][0]["group_count"] == 0, 420)
        verify_without_node(cluster, [volume], cluster.nodes[1])
        wait_until_healed(cluster)
        verify_without_node(cluster, [volume], cluster.nodes[2])


def check_large_grants(options: argparse.Namespace) -> None:
    """The groups of an absent, empty node of 64 GiB take 16 GiB, and it can vote on all of it."""
    with LocalCluster(options, 3, "64GiB", 1) as cluster:
        volume = create_volume(cluster, "volume", 16)
        cluster.run_command("volume create discarded --size 1TiB")
        connection = NbdConnection(cluster.addresses[0], "discarded")
        cluster.kill_processes(cluster.nodes[:1])
        # Zero pages are not stored, so this spends rows faster than random data.
        data = (b"x" + bytes(BLOCK_BYTES - 1)) * 32
        offset = 0
        while not (error := connection.send_request(COMMAND_WRITE, offset, len(data), data)):
            assert connection.send_request(COMMAND_TRIM, offset, len(data)) == 0, f"{offset=}"
            offset += len(data)
        event_counts["new_mib_before_refusal"] = offset // MIB
        assert error == errno.ENOSPC and offset + len(volume.content) >= 16 << 30, (
            f"{error=} {offset=}"
        )
        volume.write_random_ranges(100, discard_probability=0)
        cluster.kill_processes([cluster.nodes[1], *cluster.gateways])
        cluster.start_processes([cluster.nodes[0], *cluster.gateways])
        verify_volumes([volume])
        connection = NbdConnection(cluster.addresses[0], "discarded")
        for start in range(0, offset + 1, 32 * MIB):
            assert connection.read_range(start, 32 * MIB) == bytes(32 * MIB), f"{start=}"
            event_counts["verified_blocks"] += 32 * MIB // BLOCK_BYTES


SCENARIOS = {
    "upgrade": check_upgrade,
    "bit-flips": check_bit_flips,
    "fencing": check_fencing,
    "resent-writes": check_resent_writes,
    "controller-loss": check_controller_loss,
    "group-loss": check_group_loss,
    "images": check_images,
    "roles": check_roles,
    "repair-limit": check_repair_limit,
    "rolling-restart": check_rolling_restart,
    "long-outage": check_long_outage,
    "large-grants": check_large_grants,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(f"{name}: {check.__doc__}" for name, check in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--previous-qblock", help="an earlier build, for the scenario `upgrade`")
    options = parse_options(parser, "target/scenarios")
    if options.scenario == "upgrade" and not options.previous_qblock:
        parser.error("the scenario `upgrade` requires --previous-qblock")
    random.seed(options.seed)
    SCENARIOS[options.scenario](options)
    print(
        json.dumps(
            {"scenario": options.scenario, "seed": options.seed, "event_counts": event_counts}
        )
    )


if __name__ == "__main__":
    main()
