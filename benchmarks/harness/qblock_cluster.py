"""A disposable local qblock cluster with default settings."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import DISK_COUNT, Layout
from harness.fio import Target, create_nbd_target
from harness.processes import run_command

DEFAULT_PROGRAM = Path(__file__).parents[2] / "target/release/qblock"


class QblockCluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.gateway_address = ""

    def run(self, *arguments: object) -> str:
        return run_command(self.program, *arguments, "--cluster", self.directory)

    def fetch_report(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json"))

    def get_uri(self, export_name: str) -> str:
        return f"nbd://{self.gateway_address}/{export_name}"

    def create_volume(self, name: str, size_bytes: int) -> Target:
        self.run("volume", "create", name, "--size", size_bytes)
        return create_nbd_target(self.get_uri(name))

    def list_process_ids(self, name_pattern: str = "*") -> list[int]:
        return [int(path.read_text()) for path in self.directory.glob(f"{name_pattern}/pid")]

    def get_first_node_process_id(self) -> int:
        return self.list_process_ids("node-0")[0]

    def restart_first_node(self) -> None:
        self.run("cluster", "start-process", "node-0")

    def is_healthy(self) -> bool:
        return self.fetch_report("status")["health"] in ("ok", "full")

    def measure_fill(self) -> float:
        """Returns the required copies as a fraction of the total quota."""
        nodes = self.fetch_report("status")["nodes"]
        required_bytes: int = sum(node["required_bytes"] for node in nodes)
        quota_bytes: int = sum(node["quota_bytes"] for node in nodes)
        return required_bytes / quota_bytes


@contextmanager
def start_qblock(
    program: Path, directory: Path, layout: Layout, *extra_options: object
) -> Iterator[QblockCluster]:
    cluster = QblockCluster(program, directory / "cluster")
    options = f"--detach --nbd-port 0 --nodes {DISK_COUNT} --quota {layout.node_bytes}"
    report = cluster.fetch_report("cluster", "up", *options.split(), *extra_options)
    try:
        cluster.gateway_address = report["gateway_addresses"][0]
        yield cluster
    finally:
        cluster.run("cluster", "down")
