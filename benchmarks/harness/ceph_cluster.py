"""A disposable local Ceph cluster: one monitor, one manager and BlueStore OSDs on files."""

import json
import os
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.cluster import DISK_COUNT, MIB, Layout
from harness.fio import Target
from harness.processes import (
    LOOPBACK_HOST,
    find_free_port,
    run_command,
    run_server,
    wait_until,
    wait_until_listening,
)

CONFIG_TEMPLATE = Path(__file__).with_name("ceph.conf")
PLACEMENT_GROUP_COUNT = 256
# In-memory debug logging of these subsystems costs CPU time on the I/O path.
SILENCED_SUBSYSTEMS = (
    "asok auth bdev bluefs bluestore buffer context crush finisher heartbeatmap lockdep mgr mgrc "
    "mon monc ms objclass objecter optracker osd paxos perfcounter rados rbd rocksdb throttle "
    "timer tp"
)
# Debian's systemd units set the same value.
DAEMON_ENVIRONMENT = "TCMALLOC_MAX_TOTAL_THREAD_CACHE_BYTES=134217728"


class CephCluster:
    """Requires `CEPH_CONF` to name the cluster's configuration file."""

    def __init__(self, directory: Path, daemons: ExitStack) -> None:
        self.directory = directory
        self.daemons = daemons
        self.process_ids: dict[str, int] = {}

    def create_volume(self, name: str, size_bytes: int) -> Target:
        run_command("rbd", "create", name, "--size", f"{size_bytes // MIB}M")
        return ["--ioengine=rbd", "--pool=rbd", f"--rbdname={name}"]

    def list_process_ids(self) -> list[int]:
        return list(self.process_ids.values())

    def get_first_node_process_id(self) -> int:
        return self.process_ids["osd.0"]

    def restart_first_node(self) -> None:
        self.start_daemon("osd", "0")

    def is_healthy(self) -> bool:
        status = json.loads(run_command("ceph", "status", "--format=json"))
        groups = status["pgmap"]
        states = [state["state_name"] for state in groups["pgs_by_state"]]
        return bool(
            status["osdmap"]["num_up_osds"] == DISK_COUNT
            and groups["num_pgs"] >= PLACEMENT_GROUP_COUNT
            and states == ["active+clean"]
        )

    def start_daemon(self, kind: str, daemon_id: str) -> None:
        command = ["env", DAEMON_ENVIRONMENT, f"ceph-{kind}", "--foreground", "--id", daemon_id]
        daemon = self.daemons.enter_context(run_server(*command))
        self.process_ids[f"{kind}.{daemon_id}"] = daemon.pid

    def create_monitor(self, config_path: Path, layout: Layout) -> None:
        cluster_id, port = uuid.uuid4(), find_free_port()
        address, map_path = f"v2:{LOOPBACK_HOST}:{port}", self.directory / "monmap"
        config = CONFIG_TEMPLATE.read_text().format(
            cluster_id=cluster_id,
            monitor_address=address,
            directory=self.directory,
            node_bytes=layout.node_bytes,
            debug_levels="\n".join(f"debug_{name} = 0/0" for name in SILENCED_SUBSYSTEMS.split()),
        )
        config_path.write_text(config)
        map_options = ["--create", "--fsid", cluster_id, "--addv", "a", f"[{address}]"]
        run_command("monmaptool", *map_options, map_path)
        run_command("ceph-mon", "--id", "a", "--mkfs", "--monmap", map_path)
        self.start_daemon("mon", "a")
        wait_until_listening(port)

    def create_osd(self, osd_id: int, layout: Layout) -> None:
        osd_uuid, osd_directory = uuid.uuid4(), self.directory / f"osd-{osd_id}"
        osd_directory.mkdir()
        # Writing the file once keeps extent allocation out of the measurements.
        options = f"bs=4M count={layout.node_bytes} iflag=count_bytes oflag=direct conv=fsync"
        run_command("dd", "if=/dev/zero", f"of={osd_directory / 'block'}", *options.split())
        run_command("ceph", "osd", "new", osd_uuid, osd_id)
        run_command("ceph-osd", "--id", osd_id, "--mkfs", "--osd-uuid", osd_uuid)
        self.start_daemon("osd", str(osd_id))


@contextmanager
def start_ceph(directory: Path, layout: Layout) -> Iterator[CephCluster]:
    config_path = directory / "ceph.conf"
    os.environ["CEPH_CONF"] = str(config_path)
    with ExitStack() as daemons:
        cluster = CephCluster(directory, daemons)
        cluster.create_monitor(config_path, layout)
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            creations = [pool.submit(cluster.create_osd, i, layout) for i in range(DISK_COUNT)]
            # Rebalancing and scrubbing would add background I/O.
            for key in ("balancer/active", "devicehealth/enable_monitoring", "telemetry/enabled"):
                run_command("ceph", "config", "set", "mgr", f"mgr/{key}", "false", "--force")
            for flag in ("noscrub", "nodeep-scrub"):
                run_command("ceph", "osd", "set", flag)
            cluster.start_daemon("mgr", "a")
            for creation in creations:
                creation.result()
        run_command("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        run_command("rbd", "pool", "init", "rbd")
        wait_until(cluster.is_healthy)
        yield cluster
