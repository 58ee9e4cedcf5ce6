"""A temporary cluster that follows docs/install.md. QBLOCK names the binary.

Each machine is one loopback address in a private network and mount namespace, so root is required.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

import nbd

CONTROLLER_PORT, AUTHORITY_PORT, MONITOR_PORT, NODE_PORT = 27000, 27010, 27080, 27100
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20


def enter_namespaces():
    if os.environ.get("QBLOCK_TEST_NAMESPACE") != "1":
        os.environ["QBLOCK_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_test(test):
    """Runs test(), which returns (is_correct, verdict), and exits with 0, 1 or 2."""
    enter_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct, verdict = test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + verdict)
    sys.exit(0 if is_correct else 1)


def wait_until(predicate, timeout, interval=0.25):
    """Returns the first true value of predicate(), or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(interval)
    return None


class InstalledCluster:
    def __init__(self, node_count=3, group_count=256, quota="128MiB", lifetime="1year"):
        self.node_count, self.group_count, self.quota, self.lifetime = node_count, group_count, quota, lifetime
        self.directory = tempfile.mkdtemp(prefix="qblock-repro-")
        self.processes, self.commands, self.mount_points = {}, {}, []
        self.addresses = {"admin": "127.0.2.1"}
        self.addresses |= {f"ctl-{index}": f"127.0.3.{index + 1}" for index in range(10)}
        self.addresses |= {f"store-{index}": f"127.0.4.{index + 1}" for index in range(20)}

    def __enter__(self):
        self.write_hosts_file(self.addresses)
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)
        for path in reversed(self.mount_points):
            subprocess.run(["umount", "--lazy", path], check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_path(self, *parts):
        return os.path.join(self.directory, *parts)

    def replace_system_file(self, path, text):
        """Replaces path in this mount namespace only."""
        source = self.get_path(path.replace("/", "_"))
        with open(source, "w") as file:
            file.write(text)
        if path not in self.mount_points:
            subprocess.run(["mount", "--bind", source, path], check=True)
            self.mount_points.append(path)

    def write_hosts_file(self, addresses):
        lines = [f"{address} {name}\n" for name, address in addresses.items()]
        self.replace_system_file("/etc/hosts", "127.0.0.1 localhost\n" + "".join(lines))

    def run_qblock(self, *arguments, identity="admin", check=True, timeout=120):
        command = [os.environ["QBLOCK"], "--cluster", self.get_path(identity), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout)
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr.strip()}")
        return result

    def get_json(self, *arguments):
        result = self.run_qblock(*arguments, "--json", check=False)
        return json.loads(result.stdout) if result.stdout.strip() else None

    def get_status(self):
        return self.get_json("status") or {}

    def get_leader_name(self):
        controllers = self.get_json("controller", "list") or []
        return next((entry["name"] for entry in controllers if entry["is_leader"]), None)

    def start_process(self, name, *arguments, prefix=(), **options):
        """Starts the process whose cluster directory is name. Without arguments, repeats the last command."""
        if arguments:
            self.commands[name] = arguments
        command = [*prefix, os.environ["QBLOCK"], "--cluster", self.get_path(name), *self.commands[name]]
        with open(self.get_path(f"{name}.log"), "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, **options)

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        return process.wait()

    def read_log(self, name):
        with open(self.get_path(f"{name}.log"), errors="replace") as log:
            return log.read()

    def issue_credentials(self, role, name, *options, directory=None):
        self.run_qblock("credentials", "issue", role, name, "--output", self.get_path(directory or name), *options)

    def enroll_process(self, role, name, directory=None, check=True):
        token, output = self.get_path(f"{role}.token"), self.get_path(directory or name)
        return self.run_qblock("credentials", "enroll", name, "--token", token, "--output", output, check=check)

    def start_controller(self, name, machine, *options):
        listen = f"{self.addresses[machine]}:{CONTROLLER_PORT}"
        data = self.get_path(name, "data")
        self.start_process(name, "controller", "run", "--data", data, "--listen", listen, "--host", machine, *options)

    def start_node(self, name, machine, advertised_machine=None):
        self.start_process(
            name,
            "node",
            "run",
            "--data",
            self.get_path(name, "data"),
            "--quota",
            self.quota,
            "--listen",
            f"{self.addresses[machine]}:{NODE_PORT}",
            "--advertise",
            f"{advertised_machine or machine}:{NODE_PORT}",
            "--host",
            machine,
        )

    def start_gateway(self, name, *options):
        if os.path.exists(self.get_path(f"{name}.sock")):
            os.remove(self.get_path(f"{name}.sock"))
        self.start_process(
            name, "gateway", "run", "--socket", self.get_path(f"{name}.sock"), "--threads", "1", *options
        )
        wait_until(lambda: os.path.exists(self.get_path(f"{name}.sock")), 30, 0.02)

    def install_controllers(self):
        """Steps 1 and 2 of docs/install.md."""
        controllers = ",".join(f"ctl-{index}:{CONTROLLER_PORT}" for index in range(3))
        groups = ["--groups", str(self.group_count)] if self.group_count else []
        self.run_qblock(
            "cluster",
            "init",
            "--controllers",
            controllers,
            "--authority",
            f"admin:{AUTHORITY_PORT}",
            "--nodes",
            str(self.node_count),
            *groups,
        )
        self.start_process("admin", "authority", "run", "--lifetime", self.lifetime)
        for index in range(3):
            self.issue_credentials("controller", f"controller-{index}", "--lifetime", self.lifetime)
            self.start_controller(f"controller-{index}", f"ctl-{index}")
        for role in ["node", "gateway"]:
            self.run_qblock("credentials", "create-token", role, "--output", self.get_path(f"{role}.token"))
        assert wait_until(self.get_leader_name, 60), "the controllers have no leader after 60 s"

    def install(self, gateway_names=("hv-0",)):
        self.install_controllers()
        for index in range(self.node_count):
            # Not enrolled; see first_node_cannot_enroll.py.
            self.issue_credentials("node", f"node-{index}", "--lifetime", self.lifetime)
            self.start_node(f"node-{index}", f"store-{index}")
        self.wait_until_healthy()
        for name in gateway_names:
            self.enroll_process("gateway", name)
            self.start_gateway(name)

    def wait_until_healthy(self, timeout=90):
        is_healthy = wait_until(lambda: self.get_status().get("health") == "ok", timeout)
        assert is_healthy, f"health is not ok after {timeout} s: {self.get_status().get('reasons')}"

    def open_volume(self, volume, gateway_name="hv-0"):
        handle = nbd.NBD()
        handle.set_export_name(volume)
        handle.connect_unix(self.get_path(f"{gateway_name}.sock"))
        return handle
