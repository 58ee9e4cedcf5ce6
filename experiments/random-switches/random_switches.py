"""Makes random planned switches between two sites under faults, and checks that no acknowledged write is lost.

Both mirror services run throughout, beside occasional `--once` cycles. One thread per volume writes, creates,
deletes and reverts snapshots, demotes the volume, and promotes it without force. Some switches are cancelled at the
source, and some are returned by the synchronized replica. After each promotion, the volume and its snapshots must
have the acknowledged content, and the other site must refuse a promotion. Meanwhile, mirror processes are killed or
paused, and nftables drops their packets. At the end, both sites must converge without a resync.

Run it as root in its own network namespace. `--control` injects no fault.
"""

import argparse
import collections
import concurrent.futures
import os
import random
import signal
import subprocess
import threading
import time

from sites import BLOCK_BYTES, KIB, Site, list_mirror_arguments, run_test

VOLUME_BYTES = 16 * BLOCK_BYTES
SECTOR_BYTES = 4 * KIB
MAX_SNAPSHOT_COUNT = 2
SWITCH_TIMEOUT_SECONDS = 240
POLL_INTERVAL_SECONDS = 0.4
# The packet filter identifies a mirror's sockets by this group ID plus the index of its target.
FIRST_MIRROR_GROUP_ID = 61000


class InvariantViolation(Exception):
    pass


class Run:
    """The state that all threads share."""

    def __init__(self, sites, arguments):
        self.sites = sites
        self.arguments = arguments
        self.stop_event = threading.Event()
        self.counts = collections.Counter()
        self.lock = threading.Lock()

    def count_event(self, name):
        with self.lock:
            self.counts[name] += 1
            if name == "switches" and self.counts[name] % 100 == 0:
                print(time.strftime("%T"), dict(self.counts), flush=True)
            if self.counts["switches"] >= self.arguments.switches:
                self.stop_event.set()


class VolumeChecker:
    def __init__(self, run, name):
        self.run = run
        self.name = name
        self.random = random.Random(f"{run.arguments.seed}/{name}")
        self.source, self.target = self.random.sample(run.sites, 2)
        self.content = bytearray(VOLUME_BYTES)
        self.snapshots = {}
        self.source.run_qblock("volume", "create", name, "--size", VOLUME_BYTES, "--pool", "lighting")

    def run_switches(self):
        try:
            while not self.run.stop_event.is_set():
                self.change_snapshots()
                self.write_sectors()
                self.switch_sites()
                self.check_content(self.source)
            self.write_sectors()
        finally:
            self.run.stop_event.set()

    def write_sectors(self):
        handle = self.source.connect_export(self.name)
        for _ in range(self.random.randint(1, 12)):
            offset = self.random.randrange(0, VOLUME_BYTES, SECTOR_BYTES)
            if self.random.random() < 0.1:
                offset, data = offset - offset % BLOCK_BYTES, bytes(BLOCK_BYTES)
                handle.trim(len(data), offset)
            else:
                data = self.random.randbytes(SECTOR_BYTES)
                handle.pwrite(data, offset)
            self.content[offset : offset + len(data)] = data
            self.run.count_event("acknowledged_writes")
            time.sleep(self.random.choice([0, 0, 0.02, 0.2]))
        handle.shutdown()

    def change_snapshots(self):
        action = self.random.choice(["create", "revert"] + 6 * [None])
        if action == "create":
            if len(self.snapshots) == MAX_SNAPSHOT_COUNT:
                name = self.random.choice(sorted(self.snapshots))
                self.repeat_command(self.source, "snapshot", "delete", f"{self.name}@{name}", "--yes")
                del self.snapshots[name]
            name = f"s{self.random.getrandbits(32):08x}"
            self.source.run_qblock("snapshot", "create", f"{self.name}@{name}")
            self.snapshots[name] = bytes(self.content)
            self.run.count_event("snapshots")
        elif action == "revert" and self.snapshots:
            name = self.random.choice(sorted(self.snapshots))
            self.repeat_command(self.source, "snapshot", "revert", f"{self.name}@{name}", "--yes")
            self.content = bytearray(self.snapshots[name])
            self.run.count_event("reverts")

    def switch_sites(self):
        self.repeat_command(self.source, "mirror", "demote", self.name)
        variant = self.random.choice(["cancel", "return"] + 6 * ["switch"])
        if variant == "cancel":
            time.sleep(self.random.uniform(0, 2))
            if self.try_promotion(self.source):
                self.check_promotion_refused(self.target)
                self.run.count_event("cancellations")
                return
            self.run.count_event("refused_cancellations")
        if variant == "return":
            self.wait_until(lambda: self.get_role(self.target) == "synchronized", "synchronized replica")
            self.repeat_command(self.target, "mirror", "demote", self.name)
            self.source, self.target = self.target, self.source
            self.run.count_event("returns")
        self.repeat_command(self.target, "mirror", "promote", self.name)
        self.source, self.target = self.target, self.source
        self.check_promotion_refused(self.target)
        self.run.count_event("switches")

    def get_role(self, site):
        volumes = site.query_json("mirror", "status")["volumes"]
        return next((volume["role"] for volume in volumes if volume["name"] == self.name), None)

    def try_promotion(self, site):
        return site.run_qblock("mirror", "promote", self.name, check=False).returncode == 0

    def check_promotion_refused(self, site):
        if self.try_promotion(site):
            raise InvariantViolation(f"volume={self.name} is writable at both sites")

    def check_content(self, site):
        names = set(site.list_snapshots(self.name))
        if not names >= self.snapshots.keys():
            raise InvariantViolation(f"volume={self.name} site={site.name} lacks {self.snapshots.keys() - names}")
        exports = {self.name: self.content} | {f"{self.name}@{name}": data for name, data in self.snapshots.items()}
        for export_name, expected in exports.items():
            if site.read_export(export_name) != expected:
                raise InvariantViolation(f"export={export_name} site={site.name} differs from the acknowledged content")

    def repeat_command(self, site, *arguments):
        errors = []

        def try_command():
            result = site.run_qblock(*arguments, check=False)
            errors[:] = [result.stderr]
            return result.returncode == 0

        self.wait_until(try_command, errors)

    def wait_until(self, predicate, description):
        deadline = time.monotonic() + SWITCH_TIMEOUT_SECONDS
        while not predicate():
            if time.monotonic() > deadline:
                raise InvariantViolation(f"volume={self.name} timeout={SWITCH_TIMEOUT_SECONDS} s: {description}")
            time.sleep(POLL_INTERVAL_SECONDS)


class MirrorService:
    """The mirror into `run.sites[index]`, and its faults."""

    def __init__(self, run, index):
        self.run = run
        self.target, self.source = run.sites[index], run.sites[1 - index]
        self.group_id = FIRST_MIRROR_GROUP_ID + index
        self.random = random.Random(f"{run.arguments.seed}/mirror-{index}")
        self.log_path = os.path.join(run.arguments.log_directory or self.target.work_directory, f"mirror-{index}.log")
        self.process = self.start_process("--interval", "1s")

    def start_process(self, *options):
        with open(self.log_path, "a") as log:
            arguments = [*list_mirror_arguments(self.source), *options]
            return self.target.spawn_qblock(*arguments, group=self.group_id, stdout=log, stderr=log)

    def inject_faults(self):
        faults = [self.kill_process, self.kill_process, self.pause_process, self.cut_link, self.overlap_cycle]
        while not self.run.stop_event.wait(self.random.uniform(1, 8)):
            if self.process.poll() is not None:
                raise InvariantViolation(f"the mirror into site={self.target.name} exited; log={self.log_path}")
            self.random.choice([self.overlap_cycle] if self.run.arguments.control else faults)()

    def kill_process(self):
        self.process.kill()
        self.process.wait()
        self.process = self.start_process("--interval", "1s")
        self.run.count_event("kills")

    def pause_process(self):
        """A second service advances the volumes, so that the first one resumes with outdated decisions."""
        self.process.send_signal(signal.SIGSTOP)
        substitute = self.start_process("--interval", "1s")
        time.sleep(self.random.uniform(1, 12))
        self.process.send_signal(signal.SIGCONT)
        time.sleep(self.random.uniform(0, 2))
        substitute.kill()
        substitute.wait()
        self.run.count_event("pauses")

    def overlap_cycle(self):
        status = self.start_process("--once").wait()
        self.run.count_event("single_cycles" if status == 0 else "failed_single_cycles")

    def cut_link(self):
        names = [name for name in self.source.list_process_names() if name.startswith(("node-", "controller-"))]
        endpoints = ", ".join(self.source.get_address(name).replace(":", " . ") for name in names)
        table = f"ip link_{self.group_id}"
        rule = f"meta skgid {self.group_id} ip daddr . tcp dport {{ {endpoints} }} counter drop"
        run_nft(f"table {table} {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}")
        time.sleep(self.random.uniform(0.5, 12))
        has_dropped_packets = "counter packets 0 " not in run_nft(f"list table {table}")
        run_nft(f"delete table {table}")
        self.run.count_event("link_cuts" if has_dropped_packets else "idle_link_cuts")


def run_nft(script):
    return subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True, stdout=subprocess.PIPE).stdout


def check_convergence(services, checkers):
    for service in services:
        service.process.kill()
        service.process.wait()
    for service in services:
        result = service.target.run_cycle(service.source, check=False)
        if result.returncode != 0:
            raise InvariantViolation(f"the final cycle into site={service.target.name} failed: {result.stderr}")
    for checker in checkers:
        checker.check_content(checker.source)
        checker.check_content(checker.target)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--switches", type=int, default=500, help="minimum number of completed switches")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--volumes", type=int, default=24)
    parser.add_argument("--log-directory", help="keeps the logs of the mirrors")
    parser.add_argument("--control", action="store_true", help="inject no fault")
    return parser.parse_args()


def test_random_switches():
    arguments = parse_arguments()
    with Site("a") as site_a, Site("b") as site_b:
        run, start_time = Run([site_a, site_b], arguments), time.monotonic()
        for site in run.sites:
            site.run_qblock("pool", "create", "lighting")
        checkers = [VolumeChecker(run, f"ws-{index}") for index in range(arguments.volumes)]
        services = [MirrorService(run, index) for index in range(2)]
        tasks = [checker.run_switches for checker in checkers] + [service.inject_faults for service in services]
        try:
            with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
                for future in [executor.submit(task) for task in tasks]:
                    future.result()
            check_convergence(services, checkers)
        except InvariantViolation as violation:
            return True, f"{violation}; {dict(run.counts)}"
        return False, f"seed={arguments.seed} seconds={time.monotonic() - start_time:.0f} {dict(run.counts)}"


if __name__ == "__main__":
    run_test(test_random_switches)
