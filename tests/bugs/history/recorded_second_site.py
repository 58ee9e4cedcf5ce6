"""Streams, mirror cycles and schedules of a recorded cluster, and the checks of their snapshots."""

import math
import os
import subprocess
import time
import zlib
from typing import TYPE_CHECKING

import nbd
from recorded_guest import Guest, read_blocks
from separate_processes import BLOCK_BYTES, MIB, Cluster, VolumeModel, print_progress, wait_until

if TYPE_CHECKING:
    from recorded_operations import Recording

POOL_NAME, SPARSE_NAME, SPARSE_BYTES = "show", "sparse", 8 * MIB


def read_checksums(cluster: Cluster, export_name: str, size_bytes: int) -> list[int]:
    handle = cluster.open_export(export_name)
    checksums = list(map(zlib.crc32, read_blocks(handle, size_bytes)))
    handle.shutdown()
    return checksums


def list_snapshot_names(cluster: Cluster, volume_name: str, prefix: str) -> set[str]:
    snapshots = cluster.get_json("snapshot", "list", volume_name)
    names = {item["name"].split("@")[-1] for item in snapshots if isinstance(item, dict)}
    return {f"{volume_name}@{name}" for name in names if name.startswith(prefix)}


class SecondSite:
    """`target` has no faults. It mirrors two guests' volumes, and receives the streams of a rarely written volume."""

    def __init__(self, recording: "Recording", target: Cluster):
        self.recording, self.source, self.target = recording, recording.cluster, target
        self.guests, self.stream_count = [recording.guests[1], recording.guests[3]], 0
        self.checked_names: set[str] = set()
        target.start_all_processes()
        self.source.run_qblock("pool", "create", POOL_NAME)
        for guest in self.guests:
            self.source.run_qblock("volume", "set", guest.name, "--pool", POOL_NAME)
        self.source.run_qblock("volume", "create", SPARSE_NAME, "--size", SPARSE_BYTES)
        self.model = VolumeModel(self.source, SPARSE_NAME, bytes(SPARSE_BYTES))
        self.model.close_connection()

    def change_sparse_volume(self) -> None:
        """Most blocks are written at most once between two snapshots, so that no later write hides an omission."""
        generator = self.recording.random
        self.model.open_connection()
        for _ in range(8):
            length, is_trim = generator.choice((4096, BLOCK_BYTES, 3 * BLOCK_BYTES)), generator.random() < 0.4
            offset = generator.randrange(0, SPARSE_BYTES - length + 1, min(length, BLOCK_BYTES))
            try:
                self.model.write_range(offset, bytes(length) if is_trim else os.urandom(length), is_trim)
                self.recording.counts["sparse changes"] += 1
            except nbd.Error as error:
                if error.errno != "ENOSPC":
                    self.recording.add_failure(f"a write to {SPARSE_NAME} got {error}")
        self.model.close_connection()

    def transfer_stream(self, name: str, *options: str) -> None:
        command = [self.source.binary, "snapshot", "send", name, *options, "--cluster", self.source.admin_directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as sender:
            self.target.run_qblock("snapshot", "receive", SPARSE_NAME, stdin=sender.stdout)
        if sender.returncode:
            self.recording.add_failure(f"the send of {name} has exited with {sender.returncode}")

    def send_increment_after_faults(self) -> None:
        """A node misses changes, and another is down during the send, so that restarted members list the blocks."""
        recording, previous_name = self.recording, f"{SPARSE_NAME}@{self.stream_count}"
        name = f"{SPARSE_NAME}@{self.stream_count + 1}"
        print_progress("stream of", name)
        self.change_sparse_volume()
        with recording.stop_node():
            self.change_sparse_volume()
        self.change_sparse_volume()
        recording.run_until_success("snapshot", "create", name)
        expected = [
            zlib.crc32(self.model.content[offset : offset + BLOCK_BYTES])
            for offset in range(0, SPARSE_BYTES, BLOCK_BYTES)
        ]
        self.change_sparse_volume()
        recording.random.choice((recording.interrupt_node, recording.restart_all_nodes, recording.erase_node))()
        with recording.stop_node():
            self.transfer_stream(name, *(["--from", previous_name] if self.stream_count else []))
        for site_name, cluster in (("source", self.source), ("target", self.target)):
            actual = read_checksums(cluster, name, SPARSE_BYTES)
            if indexes := [index for index, checksum in enumerate(expected) if actual[index] != checksum]:
                recording.add_failure(f"{name} differs from its model at the {site_name}, in the blocks {indexes}")
            if self.stream_count:
                cluster.run_qblock("snapshot", "delete", previous_name, "--yes")
        self.stream_count += 1
        recording.counts["streams"] += 1

    def check_new_snapshots(self, cluster: Cluster, guest: Guest, prefix: str, start_time: float) -> None:
        """Each must be a state of its volume between `start_time` and now."""
        for name in list_snapshot_names(cluster, guest.name, prefix) - self.checked_names:
            period = (start_time, time.monotonic())
            checksums = read_checksums(cluster, name, len(guest.blocks) * BLOCK_BYTES)
            self.recording.automatic_snapshots.append((guest, name, checksums, *period))
            self.checked_names.add(name)
            self.recording.counts[f"{prefix} snapshots"] += 1

    def set_snapshot_time(self, snapshot_time: float) -> None:
        for guest in self.guests:
            guest.snapshot_time = snapshot_time

    def run_mirror_during_fault(self) -> None:
        recording, start_time = self.recording, time.monotonic()
        command = [self.target.binary, "mirror", "run", "--once", "--pool", POOL_NAME, "--max-bandwidth", "4MiB"]
        command += ["--source", self.source.admin_directory, "--cluster", self.target.admin_directory]
        print_progress("mirror cycle")
        self.set_snapshot_time(math.inf)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as mirror:
            recording.sleep_randomly(1.5)
            recording.random.choice((recording.interrupt_node, recording.interrupt_leader, mirror.kill))()
        if mirror.returncode > 0:
            recording.add_failure(f"the mirror has exited with {mirror.returncode} after a single fault")
        if mirror.returncode and not wait_until(lambda: subprocess.run(command, check=False).returncode == 0, 60):
            recording.add_failure("no mirror cycle has succeeded within 60 s")
        self.set_snapshot_time(time.monotonic())
        for guest in self.guests:
            self.check_new_snapshots(self.target, guest, "mirror", start_time)

    def run_schedule_during_fault(self) -> None:
        recording, start_time = self.recording, time.monotonic()
        print_progress("schedule")
        # A schedule pauses above high water.
        recording.free_filler_space()
        self.set_snapshot_time(math.inf)
        recording.run_until_success("schedule", "create", "often", "--pool", POOL_NAME, "--every", "10s", "--keep", 1)
        with subprocess.Popen([self.source.binary, "scheduler", "run", "--cluster", self.source.admin_directory]) as it:
            try:
                recording.random.choice((recording.interrupt_node, recording.interrupt_leader))()
                time.sleep(max(start_time + 12 - time.monotonic(), 0))
                recording.run_until_success("schedule", "delete", "often")
            finally:
                it.kill()
        self.set_snapshot_time(time.monotonic())
        for guest in self.guests:
            self.check_new_snapshots(self.source, guest, "often", start_time)
            for name in list_snapshot_names(self.source, guest.name, "often"):
                recording.run_until_success("snapshot", "delete", name, "--yes")

    def run_operation(self) -> None:
        operations = [self.send_increment_after_faults, self.run_mirror_during_fault] * 2
        self.recording.random.choice([*operations, self.run_schedule_during_fault])()
