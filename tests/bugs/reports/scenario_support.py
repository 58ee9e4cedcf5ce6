"""A temporary cluster in private network and mount namespaces, and an NBD workload with a byte-exact model.

QBLOCK names the binary; TMPDIR selects the filesystem. Requires root, nftables, iproute2 and libnbd.
"""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import nbd

KIB, MIB = 1 << 10, 1 << 20
BLOCK_BYTES = 64 * KIB
NBD_PORT = 28000
FIRST_GROUP_ID = 58000
START_TIME = time.monotonic()


def print_progress(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_command(*arguments, **options):
    return subprocess.run(list(map(str, arguments)), check=True, capture_output=True, text=True, **options).stdout


def wait_until(condition, timeout_seconds):
    """Returns the first true result of `condition`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.3)
    return None


def fill_pipe(write_descriptor):
    # A second open file description keeps the gateway's own descriptor blocking.
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def enter_namespaces():
    """Re-executes the script under `unshare`, and gives loopback an MTU of 9000."""
    if os.environ.get("PARENT_NETWORK_NAMESPACE") is None:
        os.environ["PARENT_NETWORK_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    assert os.readlink("/proc/self/ns/net") != os.environ["PARENT_NETWORK_NAMESPACE"]
    run_command("ip", "link", "set", "lo", "up", "mtu", 9000, "gso_max_segs", 1)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class IsolatedCluster:
    """Each process has its own group ID, by which nftables identifies the connections that it opens."""

    def __init__(self, *up_arguments):
        self.directory = tempfile.mkdtemp(prefix="qblock-")
        self.processes, self.mount_points = {}, []
        try:
            try:
                self.run_qblock("cluster", "up", "--detach", "--nbd-port", NBD_PORT, *up_arguments)
            finally:
                self.run_qblock("cluster", "down", check=False)
        except BaseException:
            shutil.rmtree(self.directory)
            raise
        self.names = sorted(
            name for name in os.listdir(self.directory) if re.fullmatch(r"(node|gateway|controller)-\d+", name)
        )
        self.ports = {
            name: int(re.search(r'listen = ".*:(\d+)"', self.read_file(name, "config.toml"))[1]) for name in self.names
        }

    def __enter__(self):
        try:
            for name in self.names:
                self.start_process(name)
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.stop_process(name)
        if log_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for name in self.names:
                shutil.copy(f"{self.directory}/{name}/log", f"{log_directory}/{name}.log")
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", mount_point])
        shutil.rmtree(self.directory)

    def list_names(self, role):
        return [name for name in self.names if name.startswith(role)]

    def read_file(self, name, file_name):
        with open(f"{self.directory}/{name}/{file_name}", errors="replace") as file:
            return file.read()

    def get_data_directory(self, name):
        return f"{self.directory}/{name}/data"

    def run_qblock(self, *arguments, check=True, timeout=180):
        command = [os.environ["QBLOCK"], *map(str, arguments), "--cluster", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_qblock(*arguments, "--json", check=False).stdout)

    def get_node_status(self, name):
        return next(node for node in self.get_json("status")["nodes"] if node["name"] == name)

    def get_leader(self):
        return next(
            line.split()[0] for line in self.run_qblock("controller", "list").stdout.splitlines() if " leader" in line
        )

    def is_healthy(self):
        result = self.run_qblock("status", "--json", check=False)
        listeners = run_command("ss", "-ltn")
        is_listening = all(f":{self.ports[name]} " in listeners for name in self.processes)
        return is_listening and result.returncode == 0 and json.loads(result.stdout)["health"] == "ok"

    def wait_until_healthy(self, timeout_seconds=90):
        if not wait_until(self.is_healthy, timeout_seconds):
            raise RuntimeError(
                f"health is not ok after timeout_seconds={timeout_seconds}: {self.run_qblock('status').stdout}"
            )

    def is_fully_replicated(self):
        report = self.get_json("fsck")
        return not any(
            report[f"{kind}_count"] for kind in ("under_replicated", "corrupt", "unchecked_group", "missed_discard")
        )

    def start_process(self, name, log_descriptor=None):
        if not self.processes:
            self.set_packet_rules([])
        command = [os.environ["QBLOCK"], name.split("-")[0], "run", "--config", f"{self.directory}/{name}/config.toml"]
        with open(f"{self.directory}/{name}/log", "a") as log:
            output = log if log_descriptor is None else log_descriptor
            self.processes[name] = subprocess.Popen(
                command, stdout=output, stderr=output, group=FIRST_GROUP_ID + self.names.index(name)
            )

    def stop_process(self, name, signal_number=signal.SIGKILL):
        process = self.processes[name]
        process.send_signal(signal_number)
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        del self.processes[name]

    def move_to_filesystem(self, name, size_bytes, *mkfs_options):
        """Moves the data directory of the stopped process `name` to a new ext4 filesystem."""
        data_directory, image_path = self.get_data_directory(name), f"{self.directory}/{name}/image"
        os.rename(data_directory, f"{data_directory}.old")
        os.mkdir(data_directory)
        run_command("truncate", "-s", size_bytes, image_path)
        run_command("mkfs.ext4", "-q", "-b", 4096, "-m", 0, *mkfs_options, image_path)
        run_command("mount", "-o", "loop,errors=remount-ro", image_path, data_directory)
        self.mount_points.append(data_directory)
        run_command("cp", "-a", "--sparse=never", f"{data_directory}.old/.", data_directory)
        shutil.rmtree(f"{data_directory}.old")
        return image_path

    def list_packet_matches(self, name, direction):
        """Returns nftables expressions for the cluster packets that `name` sends ("out") or receives ("in")."""
        matches = [f"ct mark {self.names.index(name) + 1} ct direction {'original' if direction == 'out' else 'reply'}"]
        if not name.startswith("gateway"):
            matches.append(f"tcp {'sport' if direction == 'out' else 'dport'} {self.ports[name]}")
        return matches

    def set_packet_rules(self, input_rules, output_rules=()):
        marks = [
            f"tcp flags == syn meta skgid {FIRST_GROUP_ID + index} ct mark set {index + 1}"
            for index in range(len(self.names))
        ]
        lines = [
            "table inet faults",
            "flush table inet faults",
            "table inet faults {",
            "chain output {",
            "type filter hook output priority 0",
        ]
        lines += [
            *marks,
            *output_rules,
            "}",
            "chain input {",
            "type filter hook input priority 0",
            *input_rules,
            "}",
            "}",
            "",
        ]
        run_command("nft", "-f", "-", input="\n".join(lines))

    def drop_packets(self, name, condition, directions=("in", "out")):
        self.set_packet_rules(
            [
                f"{match} {condition} drop"
                for direction in directions
                for match in self.list_packet_matches(name, direction)
            ]
        )

    def limit_bandwidth(self, name, rate):
        """Limits each direction of the cluster traffic of `name` to `rate`, in the syntax of tc."""
        run_command("tc", "qdisc", "replace", "dev", "lo", "root", "handle", "1:", "htb")
        rules = []
        for class_id, direction in (("1:1", "in"), ("1:2", "out")):
            run_command(
                "tc",
                "class",
                "replace",
                "dev",
                "lo",
                "parent",
                "1:",
                "classid",
                class_id,
                "htb",
                "rate",
                rate,
                "burst",
                "32k",
                "cburst",
                "32k",
                "quantum",
                9014,
            )
            run_command("tc", "qdisc", "replace", "dev", "lo", "parent", class_id, "bfifo", "limit", 256 * KIB)
            rules += [f"{match} meta priority set {class_id}" for match in self.list_packet_matches(name, direction)]
        self.set_packet_rules([], rules)


def open_volume(export_name, gateway_index=0):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.add_meta_context("base:allocation")
    handle.connect_tcp("127.0.0.1", str(NBD_PORT + gateway_index))
    return handle


def read_volume(handle, size_bytes):
    return b"".join(handle.pread(min(4 * MIB, size_bytes - offset), offset) for offset in range(0, size_bytes, 4 * MIB))


def list_wrong_blocks(actual, expected, skipped_blocks=()):
    return [
        offset // BLOCK_BYTES
        for offset in range(0, len(expected), BLOCK_BYTES)
        if offset // BLOCK_BYTES not in skipped_blocks
        and actual[offset : offset + BLOCK_BYTES] != expected[offset : offset + BLOCK_BYTES]
    ]


class Workload:
    """Each thread sends one request at a time to its own range. The blocks of a failed write are no longer compared."""

    def __init__(self, export_name, size_bytes, gateway_index=0, model=None):
        self.export_name, self.gateway_index = export_name, gateway_index
        self.handle = open_volume(export_name, gateway_index)
        self.model = bytearray(os.urandom(size_bytes) if model is None else model)
        if model is None:
            for offset in range(0, size_bytes, MIB):
                self.handle.pwrite(self.model[offset : offset + MIB], offset)
        self.indeterminate_blocks, self.errors, self.wrong_reads, self.samples, self.threads = set(), [], [], [], []

    def start_threads(
        self,
        thread_count=4,
        kinds=("read", "read", "write", "write", "trim"),
        lengths=(512, 4096, 5000, BLOCK_BYTES, 300_000, MIB),
        interval_seconds=0.01,
    ):
        self.stop_event = threading.Event()
        range_bytes = len(self.model) // thread_count
        for index in range(thread_count):
            handle = open_volume(self.export_name, self.gateway_index)
            arguments = (handle, index * range_bytes, range_bytes, kinds, lengths, interval_seconds)
            self.threads.append(threading.Thread(target=self.send_requests, args=arguments, daemon=True))
            self.threads[-1].start()

    def send_requests(self, handle, range_start, range_bytes, kinds, lengths, interval_seconds):
        while not self.stop_event.wait(interval_seconds):
            kind, length = random.choice(kinds), random.choice(lengths)
            offset = range_start + random.randrange(0, range_bytes - length + 1, min(length & -length, MIB))
            data = os.urandom(length) if kind == "write" else bytes(length)
            blocks = range(offset // BLOCK_BYTES, (offset + length - 1) // BLOCK_BYTES + 1)
            start_time = time.monotonic()
            try:
                if kind == "read":
                    if handle.pread(length, offset) != self.model[
                        offset : offset + length
                    ] and self.indeterminate_blocks.isdisjoint(blocks):
                        self.wrong_reads.append((offset, length))
                else:
                    handle.pwrite(data, offset) if kind == "write" else handle.trim(length, offset)
                    self.model[offset : offset + length] = data
            except nbd.Error as error:
                self.errors.append((kind, offset, length, error.errno, round(time.monotonic() - start_time, 1)))
                if kind != "read" and error.errno not in ("ENOSPC", "EPERM"):
                    self.indeterminate_blocks.update(blocks)
                if handle.aio_is_dead() or handle.aio_is_closed():
                    return
            self.samples.append((kind, time.monotonic() - start_time))

    def stop_threads(self):
        self.stop_event.set()
        while self.threads:
            self.threads.pop().join()

    def take_statistics(self):
        """Returns {kind: (request_count, median_seconds, max_seconds)} since the previous call."""
        samples, self.samples = self.samples, []
        latencies = {
            kind: sorted(seconds for other, seconds in samples if other == kind)
            for kind in sorted({kind for kind, _ in samples})
        }
        return {
            kind: (len(values), round(values[len(values) // 2], 3), round(values[-1], 2))
            for kind, values in latencies.items()
        }

    def list_failures(self):
        """Reads the whole volume, and describes all errors and differences from the model."""
        wrong_blocks = list_wrong_blocks(
            read_volume(self.handle, len(self.model)), self.model, self.indeterminate_blocks
        )
        results = {"errors": self.errors, "wrong_reads": self.wrong_reads, "wrong_blocks": wrong_blocks}
        return [f"{self.export_name}: {len(values)} {name}: {values[:4]}" for name, values in results.items() if values]


def run_scenario(check_product):
    """Runs `check_product(is_control)`, which returns (is_correct, verdict). Exits with 0, 1, or 2 for a harness error."""
    try:
        enter_namespaces()
        is_correct, verdict = check_product("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}"[:300], flush=True)
        os._exit(2)
    print(f"{'PASS' if is_correct else 'BUG'}: {verdict}", flush=True)
    os._exit(0 if is_correct else 1)
