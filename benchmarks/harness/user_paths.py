"""Operations outside the main job that users wait for. They run on qblock only."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cached_property
from pathlib import Path

from harness.cluster import MIB
from harness.fio import Target, Workload, create_nbd_target, fill_targets, run_workload
from harness.jobs import RunOptions
from harness.measurement import Measurement
from harness.processes import is_process_running, run_command, wait_until
from harness.qblock_cluster import QblockCluster, start_qblock

DURATION_FACTOR = 0.3
SNAPSHOT_COUNT = 32
TIB = 1 << 40
BLOCK_ALIGNED = ("--blockalign=64k", "--number_ios=2000")
SECTOR_ALIGNED = ("--blockalign=512",)


def time_action(action: Callable[[], object], size_bytes: int | None = None) -> Measurement:
    start_time = time.monotonic()
    action()
    seconds = time.monotonic() - start_time
    rate = None if size_bytes is None else size_bytes / 1e6 / seconds
    return Measurement(system="", job="", megabytes_per_second=rate, p50_ms=seconds * 1000)


class Scenarios:
    def __init__(self, cluster: QblockCluster, directory: Path, options: RunOptions) -> None:
        self.cluster = cluster
        self.directory = directory
        self.volume_bytes = options.layout.volume_bytes
        self.duration_seconds = options.duration_seconds * DURATION_FACTOR
        self.volume_count = 0

    def create_volume(self, size_bytes: int | None = None) -> str:
        self.volume_count += 1
        name = f"volume{self.volume_count}"
        self.cluster.create_volume(name, size_bytes or self.volume_bytes)
        return name

    def create_filled_volume(self) -> str:
        name = self.create_volume()
        fill_targets(self.list_targets(name))
        return name

    def list_targets(self, name: str) -> list[Target]:
        return [create_nbd_target(self.cluster.get_uri(name))]

    def run_qemu_io(self, name: str, commands: list[str]) -> None:
        options = [f"--cmd={command}" for command in commands]
        run_command("qemu-io", "--format=raw", *options, self.cluster.get_uri(name))

    @cached_property
    def source_volume(self) -> str:
        """A filled volume that is only read."""
        return self.create_filled_volume()

    @cached_property
    def overwritten_volume(self) -> str:
        return self.create_filled_volume()

    @cached_property
    def image_path(self) -> Path:
        path = self.directory / "source.raw"
        with path.open("wb") as image:
            image.writelines(random.randbytes(MIB) for _ in range(self.volume_bytes // MIB))
            os.fsync(image)
        return path

    def measure_first_writes(self, workload: Workload, size_bytes: int | None) -> Measurement:
        return run_workload(workload, self.list_targets(self.create_volume(size_bytes)), None)

    def measure_workload(self, workload: Workload) -> Measurement:
        is_read = workload.direction == "read"
        targets = self.list_targets(self.source_volume if is_read else self.overwritten_volume)
        return run_workload(replace(workload, is_verified=is_read), targets, self.duration_seconds)

    def measure_conversion_to_volume(self) -> Measurement:
        paths = [self.image_path, self.cluster.get_uri(self.create_volume())]
        command = ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", *paths]
        return time_action(lambda: run_command(*command), self.volume_bytes)

    def measure_conversion_from_volume(self) -> Measurement:
        paths = [self.cluster.get_uri(self.create_filled_volume()), self.directory / "copy.raw"]
        command = ["qemu-img", "convert", "-t", "writeback", "-f", "raw", "-O", "raw", *paths]
        return time_action(lambda: run_command(*command), self.volume_bytes)

    def measure_import(self) -> Measurement:
        command = ["volume", "import", "imported", self.image_path]
        return time_action(lambda: self.cluster.run(*command), self.volume_bytes)

    def measure_export(self) -> Measurement:
        command = ["volume", "export", self.create_filled_volume(), self.directory / "export.raw"]
        return time_action(lambda: self.cluster.run(*command), self.volume_bytes)

    def measure_block_status(self) -> Measurement:
        uri = self.cluster.get_uri(self.create_volume(TIB))
        return time_action(lambda: run_command("qemu-img", "map", "-f", "raw", uri))

    def measure_discard(self) -> Measurement:
        name, commands = self.create_volume(TIB), [f"discard {gib}G 1G" for gib in range(1024)]
        return time_action(lambda: self.run_qemu_io(name, commands))

    def measure_attach(self) -> Measurement:
        name = self.create_volume()
        return time_action(lambda: self.run_qemu_io(name, ["write 0 4k"]))

    def measure_first_reads(self, name: str) -> Measurement:
        """Reads one page of each block, so that no cache is hit."""
        workload = Workload("read:60k", "4k", 1, 1, (f"--io_size={self.volume_bytes // 16}",))
        return run_workload(workload, self.list_targets(name), duration_seconds=None)

    def measure_clone_reads(self) -> Measurement:
        name = self.create_filled_volume()
        layer_size = f"--io_size={self.volume_bytes // SNAPSHOT_COUNT}"
        for index in range(1, SNAPSHOT_COUNT + 1):
            workload = Workload("randwrite", "64k", 1, options=(layer_size,))
            run_workload(workload, self.list_targets(name), duration_seconds=None)
            self.cluster.run("snapshot", "create", f"{name}@{index}")
        self.cluster.run("volume", "clone", f"{name}@{SNAPSHOT_COUNT}", "clone")
        return self.measure_first_reads("clone")

    def measure_restart(self, process_pattern: str) -> Measurement:
        """Kills the matching processes, and times their start and one write."""
        name, process_ids = self.overwritten_volume, self.cluster.list_process_ids(process_pattern)
        self.run_qemu_io(name, ["write 0 4k"])
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, process_ids)))

        def restart_processes() -> None:
            self.cluster.run("cluster", "up", "--detach")
            self.run_qemu_io(name, ["write 0 4k"])

        return time_action(restart_processes)


Scenario = Callable[[Scenarios], Measurement]


def create_fio_scenario(pattern: str, request_size: str, depth: int, *options: str) -> Scenario:
    workload = Workload(pattern, request_size, 1, depth, options)
    return lambda scenarios: scenarios.measure_workload(workload)


def create_first_write_scenario(workload: Workload, size_bytes: int | None = None) -> Scenario:
    return lambda scenarios: scenarios.measure_first_writes(workload, size_bytes)


USER_PATH_JOBS: dict[str, Scenario] = {
    "new-1m-depth-16": create_first_write_scenario(Workload("write", "1m", 1)),
    "new-64k": create_first_write_scenario(Workload("randwrite", "64k", 1, 1, BLOCK_ALIGNED), TIB),
    "new-4k": create_first_write_scenario(Workload("randwrite", "4k", 1, 1, BLOCK_ALIGNED), TIB),
    "overwrite-4k": create_fio_scenario("randwrite", "4k", 1),
    "overwrite-4k-unaligned": create_fio_scenario("randwrite", "4k", 1, *SECTOR_ALIGNED),
    "overwrite-512": create_fio_scenario("randwrite", "512", 1),
    "overwrite-512-sequential": create_fio_scenario("write", "512", 1),
    "overwrite-4k-depth-32": create_fio_scenario("randwrite", "4k", 32),
    "read-1m-depth-16": create_fio_scenario("read", "1m", 16),
    "read-4k-depth-32": create_fio_scenario("randread", "4k", 32),
    "read-4k-hot": create_fio_scenario("randread", "4k", 1, "--size=1m"),
    "read-64k-hot-depth-32": create_fio_scenario("randread", "64k", 32, "--size=16m"),
    "first-read-plain": lambda run: run.measure_first_reads(run.create_filled_volume()),
    "first-read-clone": Scenarios.measure_clone_reads,
    "convert-to-volume": Scenarios.measure_conversion_to_volume,
    "convert-from-volume": Scenarios.measure_conversion_from_volume,
    "import": Scenarios.measure_import,
    "export": Scenarios.measure_export,
    "block-status-1t": Scenarios.measure_block_status,
    "discard-1t": Scenarios.measure_discard,
    "attach": Scenarios.measure_attach,
    "restart-gateway": lambda scenarios: scenarios.measure_restart("gateway-0"),
    "restart-node": lambda scenarios: scenarios.measure_restart("node-0"),
    "restart-cluster": lambda scenarios: scenarios.measure_restart("*"),
}


def measure_user_paths(directory: Path, options: RunOptions) -> Iterator[Measurement]:
    with start_qblock(options.program, directory, options.layout) as cluster:
        scenarios = Scenarios(cluster, directory, options)
        for name, measure in USER_PATH_JOBS.items():
            if options.is_selected(name):
                yield replace(measure(scenarios), job=name)
