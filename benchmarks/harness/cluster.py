"""What the fio jobs need from a storage system."""

from dataclasses import dataclass
from typing import Protocol

from harness.fio import Target

DISK_COUNT = 6
REPLICA_COUNT = 3
VOLUME_COUNT = 8
MIB = 1 << 20


class Cluster(Protocol):
    """A running cluster of `DISK_COUNT` nodes or OSDs that keeps three copies."""

    def create_volume(self, name: str, size_bytes: int) -> Target: ...

    def list_process_ids(self) -> list[int]: ...

    def get_first_node_process_id(self) -> int: ...

    def restart_first_node(self) -> None: ...

    def is_healthy(self) -> bool:
        """Returns whether all processes are up and all data has three copies."""


@dataclass(frozen=True)
class Layout:
    node_bytes: int

    @property
    def usable_bytes(self) -> int:
        return self.node_bytes * DISK_COUNT // REPLICA_COUNT

    @property
    def volume_bytes(self) -> int:
        """The size at which `VOLUME_COUNT` volumes fill half of the cluster."""
        return self.usable_bytes // 2 // VOLUME_COUNT // MIB * MIB
