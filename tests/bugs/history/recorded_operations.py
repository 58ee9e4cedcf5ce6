#!/usr/bin/python3
"""Records guests on a full cluster during operations and faults, and checks each reply against docs/guarantees.md.

Usage: recorded_operations.py SCENARIO [SECONDS [SEED [NODE_COUNT]]]. The seed fixes the faults, but not their timing.
The scenario `upgrade` starts with the executable in QBLOCK_PREVIOUS, and `control` injects no fault.
"""

import collections
import contextlib
import glob
import math
import os
import random
import shutil
import signal
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterator

import nbd
from recorded_guest import Guest, Reader, RequestError, read_blocks
from recorded_second_site import SecondSite
from separate_processes import (
    MIB,
    START_TIME,
    Cluster,
    print_progress,
    read_export,
    run_command,
    run_scenario,
    wait_until,
    write_file,
)

NODE_QUOTA, VOLUME_BYTES, GATEWAY_COUNT = 96 * MIB, 4 * MIB, 3
# The idle volume takes the usable space of all nodes, except ACTIVE_BYTES.
USABLE_BYTES_PER_NODE, ACTIVE_BYTES = 28 * MIB, 60 * MIB


class Recording:
    def __init__(self, cluster: Cluster, seed: int):
        self.cluster, self.random = cluster, random.Random(seed)
        self.failures: list[str] = []
        # Each entry has the error kinds that a promise allows, the client's name, and the period.
        self.allowances: list[tuple[tuple[str, ...], str, list[float]]] = []
        self.snapshots: dict[str, tuple[Guest, list[int], float, float]] = {}
        self.deleted_snapshots: set[str] = set()
        # Each entry has the arguments of `Guest.check_snapshot`.
        self.automatic_snapshots: list[tuple[Guest, str, list[int], float, float]] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.second_site: SecondSite | None = None
        self.images: set[str] = set()
        self.gateway_path = f"{cluster.directory}/qblock"
        self.install_executable(cluster.binary)
        for name in cluster.list_names():
            if not name.startswith("gateway"):
                cluster.update_settings(name, runtime_directory=self.get_runtime_directory(name))
            self.start_process(name)
        cluster.wait_until_healthy()
        self.idle_content = os.urandom(len(cluster.list_names("node")) * USABLE_BYTES_PER_NODE - ACTIVE_BYTES)
        write_file(f"{cluster.directory}/idle.raw", self.idle_content)
        cluster.run_qblock("volume", "import", "idle", f"{cluster.directory}/idle.raw", "--raw")
        os.unlink(f"{cluster.directory}/idle.raw")
        self.guests = [
            Guest(cluster, f"volume-{index}", VOLUME_BYTES, index % 2, has_id=index < 3, is_filler=False)
            for index in range(5)
        ] + [Guest(cluster, "filler", 256 * MIB, 2, has_id=True, is_filler=True)]
        self.reader = Reader(self.guests[0], 2)
        self.wait_for_progress()

    def add_failure(self, message: str) -> None:
        print_progress("FAILURE", message)
        self.failures.append(message)

    def list_guest_names(self) -> list[str]:
        return [guest.name for guest in self.guests]

    def get_runtime_directory(self, name: str) -> str:
        return f"/dev/shm/{os.path.basename(self.cluster.directory)}-{name}"

    def install_executable(self, path: str) -> None:
        os.symlink(path, f"{self.gateway_path}.new")
        os.rename(f"{self.gateway_path}.new", self.gateway_path)

    def start_process(self, name: str) -> None:
        self.cluster.start_process(name, binary=self.gateway_path if name.startswith("gateway") else None)

    def check_process(self, name: str) -> None:
        if (status := self.cluster.processes[name].poll()) is not None:
            self.add_failure(f"{name} has exited with {status}: {self.cluster.read_log(name)[-400:]}")

    def kill_process(self, name: str, is_reboot: bool = False) -> None:
        print_progress("reboot" if is_reboot else "kill", name)
        self.check_process(name)
        self.cluster.stop_process(name, signal.SIGKILL)
        if is_reboot:
            shutil.rmtree(self.get_runtime_directory(name), ignore_errors=True)

    def send_signal(self, name: str, signal_number: signal.Signals) -> None:
        print_progress(signal_number.name, name)
        self.check_process(name)
        self.cluster.processes[name].send_signal(signal_number)

    def sleep_randomly(self, max_seconds: float) -> None:
        time.sleep(self.random.uniform(0, max_seconds))

    def choose_process(self, role: str) -> str:
        return self.random.choice(self.cluster.list_names(role))

    @contextlib.contextmanager
    def allow_errors(self, kinds: tuple[str, ...], names: list[str]) -> Iterator[None]:
        period = [time.monotonic(), math.inf]
        self.allowances += [(kinds, name, period) for name in names]
        yield
        period[1] = time.monotonic() + 1

    def run_until_success(self, *arguments: object) -> None:
        def run_once() -> bool:
            result = self.cluster.run_qblock(*arguments, check=False)
            if result.returncode:
                print_progress("refused:", *arguments, result.stderr.strip()[-300:])
            return result.returncode == 0

        if not wait_until(run_once, 90):
            raise RuntimeError(f"{arguments} did not succeed within 90 s")

    def wait_for_progress(self) -> None:
        counts = [guest.counts["write"] + guest.counts["read"] for guest in self.guests]
        for guest, count in zip(self.guests, counts, strict=True):
            if not wait_until(
                lambda g=guest, c=count: g.counts["write"] + g.counts["read"] > c + (0 if g.is_filler else 6), 70
            ):
                self.add_failure(f"{guest.name} made no progress for 70 s; errors: {guest.errors[-1:]}")

    def wait_for_connections(self, guests: list[Guest], start_time: float) -> None:
        if not wait_until(lambda: all(guest.connection_time > start_time for guest in guests), 50):
            self.add_failure(f"no connection or read within 50 s: {[guest.errors[-1:] for guest in guests]}")

    def wait_for_nodes(self) -> None:
        def are_nodes_up() -> bool:
            states = {node["state"] for node in self.cluster.get_json("node", "list") or [{"state": ""}]}
            return states <= {"up", "draining", "drained"}

        time.sleep(2)
        if not wait_until(are_nodes_up, 90):
            self.add_failure(f"not all nodes are up after 90 s: {self.cluster.get_health()}")

    def find_leader(self) -> str:
        def list_leaders() -> list[str]:
            return [item["name"] for item in self.cluster.get_json("controller", "list") if item["is_leader"]]

        return wait_until(list_leaders, 60)[0]

    def read_snapshot(self, name: str) -> list[int]:
        handle = self.cluster.open_export(name, self.random.randrange(GATEWAY_COUNT))
        checksums = list(map(zlib.crc32, read_blocks(handle, VOLUME_BYTES)))
        handle.shutdown()
        return checksums

    @contextlib.contextmanager
    def reload_repeatedly(self, *names: str) -> Iterator[None]:
        def send_signals() -> None:
            while not stop_event.wait(random.choice((0.002, 0.02, 0.1, 0.3, 0.6))):
                self.cluster.processes[random.choice(names)].send_signal(signal.SIGHUP)

        names = names or tuple(self.cluster.list_names("gateway"))
        print_progress("reloads of", *names)
        stop_event, thread = threading.Event(), threading.Thread(target=send_signals, daemon=True)
        thread.start()
        yield
        stop_event.set()
        thread.join()

    def take_snapshot(self) -> None:
        guest = self.random.choice(self.guests[:-1])
        name, start_time = f"{guest.name}@{len(self.snapshots)}", time.monotonic()
        print_progress("snapshot", name)
        guest.snapshot_time = math.inf
        self.run_until_success("snapshot", "create", name)
        end_time = guest.snapshot_time = time.monotonic()
        self.snapshots[name] = (guest, self.read_snapshot(name), start_time, end_time)
        if len(names := sorted(self.snapshots.keys() - self.deleted_snapshots)) > 3:
            name = self.random.choice(names)
            self.check_snapshot_unchanged(name)
            self.run_until_success("snapshot", "delete", name, "--yes")
            self.deleted_snapshots.add(name)

    def check_snapshot_unchanged(self, name: str) -> None:
        if self.read_snapshot(name) != self.snapshots[name][1]:
            self.add_failure(f"snapshot {name} has changed")

    def take_over_volume(self) -> None:
        guest = self.random.choice(self.guests[:3])
        old_gateway, is_paused = f"gateway-{guest.endpoint[1]}", self.random.random() < 0.5
        print_progress("takeover of", guest.name)
        # The reader fences its volume if that is held by the paused gateway.
        fenced_names = [item.name for item in self.guests[:1] if is_paused and item.endpoint[1] == guest.endpoint[1]]
        with self.allow_errors(("connection", "open", "EIO", "EPERM"), [guest.name]):
            if is_paused:
                self.send_signal(old_gateway, signal.SIGSTOP)
            start_time = time.monotonic()
            guest.attach_volume(1 - guest.endpoint[1], "--force")
            self.wait_for_connections([guest], start_time)
        if is_paused:
            self.sleep_randomly(1)
            with self.allow_errors(("EIO",), fenced_names):
                self.send_signal(old_gateway, signal.SIGCONT)
        self.check_abandoned_connections(guest)

    def check_abandoned_connections(self, guest: Guest) -> None:
        while guest.abandoned_handles:
            with contextlib.suppress(nbd.Error):
                guest.abandoned_handles.pop().pwrite(b"stale" * 1024, 0)
                self.add_failure(f"an earlier connection of {guest.name} has written")

    def migrate_guest(self) -> None:
        """No error is allowed. The source's connection stays open until the destination has written."""
        guest, start_time = self.random.choice(self.guests[:3]), time.monotonic()
        export_name, gateway_index = guest.endpoint[0], 1 - guest.endpoint[1]
        print_progress("migration of", guest.name)
        self.run_until_success("volume", "transfer", guest.name, "--to", f"gateway-{gateway_index}")
        guest.next_endpoint = (export_name, gateway_index)
        self.wait_for_connections([guest], start_time)
        write_count = guest.counts["write"]
        if not wait_until(lambda: guest.counts["write"] > write_count, 70):
            self.add_failure(f"{guest.name} has not written for 70 s after its migration: {guest.errors[-1:]}")
        self.check_abandoned_connections(guest)
        self.counts["migrations"] += 1

    def check_idle_volume(self) -> None:
        handle = self.cluster.open_export("idle", self.random.randrange(GATEWAY_COUNT))
        if read_export(handle, len(self.idle_content)) != self.idle_content:
            self.add_failure("the idle volume has changed")
        handle.shutdown()

    def resize_volume(self) -> None:
        guest, start_time = self.random.choice(self.guests[:-1]), time.monotonic()
        size_bytes = guest.export_bytes + MIB
        print_progress("resize of", guest.name)
        with self.allow_errors(("connection",), [guest.name, "reader"]):
            self.run_until_success("volume", "resize", guest.name, "--size", size_bytes, "--reconnect")
            self.wait_for_connections([guest], start_time)
        if guest.export_bytes != size_bytes:
            self.add_failure(f"{guest.name} has export_bytes={guest.export_bytes}, expected {size_bytes}")

    def restart_gateway(self, index: int | None = None) -> None:
        index = self.random.randrange(GATEWAY_COUNT) if index is None else index
        guests = [guest for guest in self.guests if guest.endpoint[1] == index]
        with self.allow_errors(("connection", "open"), [guest.name for guest in guests] + ["reader"] * (index == 2)):
            self.kill_process(f"gateway-{index}")
            start_time = time.monotonic()
            self.sleep_randomly(1)
            self.start_process(f"gateway-{index}")
            self.wait_for_connections(guests, start_time)
            socket_path = self.cluster.get_socket_path(index)
            wait_until(
                lambda: not run_command("nbdinfo", "-L", f"nbd+unix://?socket={socket_path}", check=False).returncode,
                20,
            )

    @contextlib.contextmanager
    def stop_controllers(self) -> Iterator[None]:
        names, is_reboot = self.cluster.list_names("controller"), self.random.random() < 0.3
        for name in names:
            self.kill_process(name, is_reboot)
        yield
        for name in names:
            self.start_process(name)
        self.find_leader()

    def interrupt_controllers(self) -> None:
        with self.stop_controllers():
            self.sleep_randomly(6)

    def restart_gateway_without_leader(self) -> None:
        with self.stop_controllers():
            self.sleep_randomly(2)
            self.restart_gateway()

    def interrupt_process(self, name: str, fault: str) -> None:
        if fault == "pause":
            self.send_signal(name, signal.SIGSTOP)
            self.sleep_randomly(6)
            return self.send_signal(name, signal.SIGCONT)
        self.kill_process(name, is_reboot=fault != "kill")
        directory = f"{self.cluster.directory}/{name}"
        if fault == "restore" and name in self.images:
            print_progress("restore", name)
            shutil.rmtree(directory)
            os.rename(f"{directory}.image", directory)
            self.images.remove(name)
        elif name not in self.images:
            run_command("cp", "-a", "--sparse=always", directory, f"{directory}.image")
            self.images.add(name)
        self.sleep_randomly(3)
        self.start_process(name)

    def interrupt_leader(self) -> None:
        self.interrupt_process(self.find_leader(), self.random.choice(("kill", "pause", "reboot", "restore")))

    def interrupt_node(self) -> None:
        images = sorted(name for name in self.images if name.startswith("node"))
        fault = self.random.choice(("kill", "pause", "reboot", "restore"))
        name = self.random.choice(images) if fault == "restore" and images else self.choose_process("node")
        # An overwrite can need space while a node is down and another is full.
        with self.allow_errors(("ENOSPC",), self.list_guest_names()):
            self.interrupt_process(name, fault)
            self.wait_for_nodes()

    @contextlib.contextmanager
    def stop_node(self, name: str | None = None) -> Iterator[None]:
        name = name or self.choose_process("node")
        with self.allow_errors(("ENOSPC",), self.list_guest_names()):
            self.kill_process(name, is_reboot=self.random.random() < 0.3)
            yield
            self.start_process(name)
            self.wait_for_nodes()

    def erase_node(self) -> None:
        with self.stop_node(name := self.choose_process("node")):
            print_progress("erase", name)
            shutil.rmtree(f"{self.cluster.directory}/{name}/data")

    def restart_all_nodes(self) -> None:
        names, is_reboot = self.cluster.list_names("node"), self.random.random() < 0.5
        with self.allow_errors(("ENOSPC",), self.list_guest_names()):
            for name in names:
                self.cluster.processes[name].send_signal(signal.SIGSTOP)
            for name in names:
                self.kill_process(name, is_reboot)
            for name in names:
                self.start_process(name)
            self.wait_for_nodes()

    def interrupt_gateway_with_reservations(self) -> None:
        """The nodes must keep the space of a silent gateway's writes, and free it once that has returned."""
        index = self.random.randrange(GATEWAY_COUNT)
        # The reader's gateway fences a silent holder.
        fenced_names = [guest.name for guest in self.guests[:1] if guest.endpoint[1] == index]
        with self.allow_errors(("EIO",), fenced_names):
            self.send_signal(f"gateway-{index}", signal.SIGSTOP)
            self.random.choice((self.restart_all_nodes, self.interrupt_node, lambda: time.sleep(12)))()
            if self.random.random() < 0.6:
                self.restart_gateway(index)
            else:
                self.send_signal(f"gateway-{index}", signal.SIGCONT)
        self.wait_for_progress()
        if not wait_until(lambda: "keeps space" not in self.cluster.run_qblock("status", check=False).stdout, 60):
            self.add_failure(f"space is still kept after 60 s: {self.cluster.get_json('status')}")

    def free_filler_space(self) -> None:
        filler = self.guests[-1]
        filler.pending_trim_count = len(filler.blocks)
        wait_until(lambda: not filler.pending_trim_count, 20)

    def stop_node_during_changes(self) -> None:
        """All blocks must stay readable while one node and all controllers are down, during a drain's changes."""
        name = self.choose_process("node")
        print_progress("drain", name)
        self.free_filler_space()
        self.run_until_success("node", "drain", name)
        self.sleep_randomly(2.5)
        nodes = self.cluster.get_json("node", "list")
        self.counts["drains"] += 1
        self.counts["drains with a backlog"] += any(node["change_backlog_count"] for node in nodes)
        busy_names = [node["name"] for node in nodes if node["change_backlog_count"]]
        with self.stop_node(self.random.choice([name, *busy_names])), self.stop_controllers():
            self.check_idle_volume()
            self.wait_for_progress()
        group_counts = [node["group_count"] for node in self.cluster.get_json("node", "list")]
        print_progress("groups", group_counts)
        self.run_until_success("node", "cancel-drain", name)

    def install_bad_executable(self) -> None:
        path = f"{self.cluster.directory}/bad-{time.monotonic_ns()}"
        content = self.random.choice(
            ("#!/bin/sh\nexit 0", "#!/bin/sh\nexec sleep 20", "#!/bin/sh\nkill -9 $$", "", None)
        )
        print_progress("bad executable", repr(content))
        if content is not None:
            write_file(path, content)
            os.chmod(path, 0o755)
        self.install_executable(path)
        self.sleep_randomly(2)
        self.install_executable(self.cluster.binary)

    def run_operation_during_reloads(self) -> None:
        operations = [self.take_snapshot, self.take_over_volume, self.resize_volume, self.migrate_guest] * 2
        operations += [self.interrupt_controllers, self.interrupt_leader, self.interrupt_node]
        with self.reload_repeatedly():
            self.sleep_randomly(0.7)
            self.random.choice([*operations, self.install_bad_executable])()

    def run_mixed_operation(self) -> None:
        operations = [self.take_snapshot, self.take_over_volume, self.resize_volume, self.restart_gateway]
        operations += [self.migrate_guest, self.restart_all_nodes, self.erase_node]
        operations += [self.restart_gateway_without_leader, self.interrupt_leader, self.interrupt_node] * 2
        self.random.choice([*operations, self.run_operation_during_reloads])()

    def kill_nodes_until(self, condition: Callable[[], bool]) -> None:
        with self.allow_errors(("ENOSPC",), self.list_guest_names()):
            while not condition():
                names = {self.choose_process("node"), self.choose_process(self.random.choice(("node", "controller")))}
                for name in names:
                    self.kill_process(name, is_reboot=self.random.random() < 0.3)
                self.sleep_randomly(0.5)
                for name in names:
                    self.start_process(name)
                time.sleep(self.random.uniform(1, 3))
            self.wait_for_nodes()

    def add_nodes_during_faults(self) -> None:
        for _ in range(2):
            name = f"node-{len(self.cluster.list_names('node'))}"
            print_progress("add", name)
            self.cluster.add_node(name, NODE_QUOTA, runtime_directory=self.get_runtime_directory(name))
            self.start_process(name)
        # Rebalancing starts after 10 s.
        end_time = time.monotonic() + 22
        time.sleep(10)
        self.kill_nodes_until(lambda: time.monotonic() > end_time)
        print_progress("groups", [node["group_count"] for node in self.cluster.get_json("node", "list")])
        self.take_snapshot()
        self.interrupt_node()

    def restart_gateway_after_partial_writes(self) -> None:
        """Only one node can keep the writes in flight. The next process first reads without it, and then with it."""
        names = self.cluster.list_names("node")
        kept_node, *other_nodes = self.random.sample(names, len(names))
        index = self.random.randrange(2)
        with self.allow_errors(("ENOSPC",), self.list_guest_names()), self.stop_controllers():
            for name in other_nodes:
                self.send_signal(name, signal.SIGSTOP)
            time.sleep(0.3)
            self.send_signal(f"gateway-{index}", signal.SIGSTOP)
            self.send_signal(kept_node, signal.SIGSTOP)
            for name in other_nodes:
                self.kill_process(name)
                self.start_process(name)
            self.restart_gateway(index)
            self.send_signal(kept_node, signal.SIGCONT)
            time.sleep(1)
            self.kill_process(other_nodes[0])
            self.restart_gateway(index)
            self.start_process(other_nodes[0])
        self.wait_for_nodes()

    def describe_catalog(self) -> dict[str, object]:
        return {
            volume["name"]: [
                volume["size_bytes"],
                [item["name"] for item in self.cluster.get_json("snapshot", "list", volume["name"])],
            ]
            for volume in self.cluster.get_json("volume", "list")
        }

    def change_catalog(self, change_count: int) -> None:
        for _ in range(change_count):
            name = f"idle-{self.random.randrange(3)}"
            snapshots = self.cluster.get_json("snapshot", "list", name)
            if snapshots == {}:
                self.run_until_success("volume", "create", name, "--size", MIB)
            elif snapshots and self.random.random() < 0.3:
                snapshot = self.random.choice(snapshots)["name"].split("@")[-1]
                self.run_until_success("snapshot", "delete", f"{name}@{snapshot}", "--yes")
            elif self.random.random() < 0.3:
                self.run_until_success("volume", "set", name, "--max-iops", self.random.randrange(1000, 9000))
            else:
                self.run_until_success("snapshot", "create", f"{name}@{time.monotonic_ns()}")

    def rebuild_controllers(self) -> None:
        node = self.choose_process("node")
        with self.allow_errors(("ENOSPC",), self.list_guest_names()):
            self.change_catalog(10)
            self.kill_process(node)
            self.change_catalog(15)
            self.take_snapshot()
            if is_started_early := self.random.random() < 0.5:
                self.start_process(node)
                self.change_catalog(self.random.randrange(4))
            expected_catalog = self.describe_catalog()
            with self.allow_errors(("EIO",), self.list_guest_names()):
                for name in self.cluster.list_names("controller"):
                    self.kill_process(name, is_reboot=True)
                    shutil.rmtree(f"{self.cluster.directory}/{name}/data")
                for name in self.cluster.list_names("controller") + [node] * (not is_started_early):
                    self.start_process(name)
                self.run_until_success("controller", "rebuild", "--yes")
                self.wait_for_nodes()
                self.wait_for_progress()
        if (catalog := self.describe_catalog()) != expected_catalog:
            self.add_failure(f"the rebuilt catalog is {catalog}, expected {expected_catalog}")

    def upgrade_after_kill(self) -> None:
        if self.cluster.binary == os.environ["QBLOCK"]:
            return self.random.choice([self.run_mixed_operation] * 4 + [self.rebuild_controllers])()
        self.change_catalog(15)
        for _ in range(4):
            self.take_snapshot()
        expected_catalog = self.describe_catalog()
        with self.allow_errors(("connection", "open", "ENOSPC"), self.list_guest_names() + ["reader"]):
            for name in self.cluster.list_names():
                self.send_signal(name, signal.SIGSTOP)
            is_reboot = self.random.random() < 0.5
            for name in self.cluster.list_names():
                self.kill_process(name, is_reboot)
            self.cluster.binary, start_time = os.environ["QBLOCK"], time.monotonic()
            self.install_executable(self.cluster.binary)
            for name in self.cluster.list_names():
                self.start_process(name)
            self.wait_for_connections(self.guests, start_time)
            self.wait_for_nodes()
        if (catalog := self.describe_catalog()) != expected_catalog:
            self.add_failure(f"the upgraded catalog is {catalog}, expected {expected_catalog}")

    def is_allowed(self, error: RequestError) -> bool:
        if error.error_name == "ENOSPC" and error.needs_space:
            return True
        return any(
            name == error.name
            and (error.kind in kinds or (error.kind != "read" and error.error_name in kinds))
            and period[0] <= error.end_time
            and error.start_time <= period[1]
            for kinds, name, period in self.allowances
        )

    def check_space_after_deletion(self) -> None:
        def list_occupied_nodes() -> list[dict[str, object]]:
            nodes = self.cluster.get_json("node", "list")
            return [node for node in nodes if node["required_bytes"] or node["reserved_bytes"]]

        for volume in self.cluster.get_json("volume", "list"):
            self.run_until_success("volume", "delete", volume["name"], "--yes", "--force")
        if not wait_until(lambda: not list_occupied_nodes(), 90):
            self.add_failure(f"space is in use 90 s after the deletion of all volumes: {list_occupied_nodes()}")

    def list_failures(self) -> list[str]:
        clients = [*self.guests, self.reader]
        for client in clients:
            client.is_stopping = True
        for client in clients:
            client.thread.join(90)
            if client.thread.is_alive():
                self.add_failure("a client did not finish its requests within 90 s")
            errors = [error for error in client.errors if not self.is_allowed(error)]
            for error in errors[:5]:
                period = f"{error.start_time - START_TIME:.1f} to {error.end_time - START_TIME:.1f} s"
                self.add_failure(f"{error.name}: {error.kind} got {error.error_name}, {period}; one of {len(errors)}")
        self.reader.check_reads()
        self.check_idle_volume()
        for guest, *snapshot in self.automatic_snapshots:
            guest.check_snapshot(*snapshot)
        for name, (guest, *snapshot) in self.snapshots.items():
            guest.check_snapshot(name, *snapshot)
            if name not in self.deleted_snapshots:
                self.check_snapshot_unchanged(name)
        if (result := self.cluster.run_qblock("fsck", "--json", check=False)).returncode:
            self.add_failure(f"fsck failed: {result.stdout} {result.stderr}")
        print_progress("fsck", *result.stdout.split())
        print_progress("reloads", [item.get("reload_count") for item in self.cluster.get_json("gateway", "list")])
        print_progress(f"{len(self.reader.reads)} reads by the reader, {len(self.snapshots)} snapshots", dict(self.counts))
        for guest in self.guests:
            print_progress(guest.name, dict(guest.counts), f"max_latency_seconds={guest.max_latency_seconds:.1f}")
        self.check_space_after_deletion()
        for name in self.cluster.processes:
            self.check_process(name)
            if "panicked" in self.cluster.read_log(name):
                self.add_failure(f"{name} has panicked: {self.cluster.read_log(name)[-400:]}")
        return self.failures + [failure for guest in self.guests for failure in guest.failures]


SCENARIOS: dict[str, Callable[[Recording], None]] = {
    "control": lambda recording: recording.sleep_randomly(1),
    "reloads": Recording.run_operation_during_reloads,
    "mixed": Recording.run_mixed_operation,
    "leaderless": Recording.restart_gateway_after_partial_writes,
    "growth": Recording.add_nodes_during_faults,
    "catalog": Recording.rebuild_controllers,
    "changes": Recording.stop_node_during_changes,
    "reservations": Recording.interrupt_gateway_with_reservations,
    "protection": lambda recording: recording.second_site.run_operation(),
    "upgrade": Recording.upgrade_after_kill,
}


def list_failures(scenario: str, duration_seconds: str = "20", seed: str = "0", node_count: str = "5") -> list[str]:
    binary = os.environ["QBLOCK_PREVIOUS"] if scenario == "upgrade" else None
    with Cluster(int(node_count), NODE_QUOTA, GATEWAY_COUNT, binary) as cluster, contextlib.ExitStack() as stack:
        try:
            recording = Recording(cluster, int(seed))
            if scenario == "protection":
                recording.second_site = SecondSite(recording, stack.enter_context(Cluster()))
            end_time = time.monotonic() + float(duration_seconds)
            while time.monotonic() < end_time and not recording.failures:
                SCENARIOS[scenario](recording)
                recording.wait_for_progress()
            return recording.list_failures()
        finally:
            for path in glob.glob(f"/dev/shm/{os.path.basename(cluster.directory)}-*"):
                shutil.rmtree(path, ignore_errors=True)


sys.setswitchinterval(0.0005)
run_scenario(lambda: list_failures(*sys.argv[1:]))
