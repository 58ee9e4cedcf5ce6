"""A temporary cluster in a private network namespace. QBLOCK names the binary; TMPDIR selects the filesystem."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

NBD_PORT = 30000
FIRST_GROUP_ID = 53000


def enter_network_namespace():
    """Re-executes the script under `unshare -n`, which requires root."""
    if os.environ.get("PARENT_NETWORK_NAMESPACE") is None:
        os.environ["PARENT_NETWORK_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    assert os.readlink("/proc/self/ns/net") != os.environ["PARENT_NETWORK_NAMESPACE"]
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class IsolatedCluster:
    """Each process has its own group ID, by which nftables identifies the connections that it opens."""

    def __init__(self, *up_arguments):
        self.directory = tempfile.mkdtemp(prefix="qblock-")
        self.processes, self.extra_arguments = {}, {}
        try:
            try:
                self.run_qblock("cluster", "up", "--detach", "--nbd-port", str(NBD_PORT), *map(str, up_arguments))
            finally:
                self.run_qblock("cluster", "down", check=False)
        except BaseException:
            shutil.rmtree(self.directory)
            raise
        self.names = sorted(
            name for name in os.listdir(self.directory) if re.fullmatch(r"(node|gateway|controller)-\d+", name)
        )

        def read_config(name):
            return open(f"{self.directory}/{name}/config.toml").read()

        self.ports = {name: int(re.search(r'listen = ".*:(\d+)"', read_config(name))[1]) for name in self.names}

    def __enter__(self):
        try:
            self.set_link_rules([])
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
        shutil.rmtree(self.directory)

    def list_names(self, role):
        return [name for name in self.names if name.startswith(role)]

    def run_qblock(self, *arguments, check=True, timeout=180):
        command = [os.environ["QBLOCK"], *arguments, "--cluster", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def get_json(self, *arguments):
        return json.loads(self.run_qblock(*arguments, "--json").stdout)

    def wait_until_healthy(self, timeout=90):
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            result = self.run_qblock("status", "--json", check=False)
            listeners = subprocess.run(["ss", "-ltn"], capture_output=True, text=True).stdout
            is_listening = all(f":{self.ports[name]} " in listeners for name in self.processes)
            if is_listening and result.returncode == 0 and json.loads(result.stdout)["health"] == "ok":
                return
            time.sleep(0.5)
        raise RuntimeError(f"health is not ok after timeout={timeout} s")

    def start_process(self, name):
        role = name.split("-")[0]
        command = [os.environ["QBLOCK"], role, "run", "--config", f"{self.directory}/{name}/config.toml"]
        with open(f"{self.directory}/{name}/log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command + self.extra_arguments.get(name, []),
                stdout=log,
                stderr=log,
                group=FIRST_GROUP_ID + self.names.index(name),
            )

    def stop_process(self, name, signal_number=signal.SIGKILL):
        """Returns the seconds until the process exited."""
        process, start_time = self.processes[name], time.monotonic()
        process.send_signal(signal_number)
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        del self.processes[name]
        return time.monotonic() - start_time

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def set_link_rules(self, links, verdict="drop"):
        """Applies `verdict` to the cluster traffic of each directed (source, destination) in `links`. NBD is unaffected."""
        rules = []
        for source, destination in links:
            if not destination.startswith("gateway"):
                rules.append(f"ct mark {self.names.index(source) + 1} tcp dport {self.ports[destination]} {verdict}")
            if not source.startswith("gateway"):
                rules.append(f"ct mark {self.names.index(destination) + 1} tcp sport {self.ports[source]} {verdict}")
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
        lines += [*marks, "}", "chain input {", "type filter hook input priority 0", *rules, "}", "}", ""]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)

    def read_log(self, name):
        return open(f"{self.directory}/{name}/log", errors="replace").read()


def run_reproduction(check_product):
    """Runs `check_product(is_control)`, which returns (is_correct, verdict). Exits with 0, 1, or 2 for a harness error."""
    try:
        enter_network_namespace()
        is_correct, verdict = check_product("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}")
        sys.exit(2)
    print(f"{'PASS' if is_correct else 'BUG'}: {verdict}")
    sys.exit(0 if is_correct else 1)
