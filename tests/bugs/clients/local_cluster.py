"""A temporary local cluster and NBD clients for the reproductions. QBLOCK names the binary."""

import glob
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

import nbd
from processes import stop_processes

KIB, MIB = 1 << 10, 1 << 20
BLOCK_BYTES = 64 * KIB
FIRST_GATEWAY_GID = 61000
IS_CONTROL = "--control" in sys.argv
# With --id, attach_guest issues an attachment ID. Without it, every client uses the bare name.
HAS_ID = "--id" in sys.argv
# For a guest whose reconnection must be refused in the handshake. QEMU repeats it for this long, and then fails
# requests without reaching the gateway. Use run_stale_command for those.
SHORT_RECONNECT_SECONDS = 8


def enter_network_namespace():
    """Executes the script again in a new network namespace, which requires root."""
    if os.environ.get("QBLOCK_PARENT_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        os.environ["QBLOCK_PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait_until(condition, timeout_seconds=30):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition is false after timeout_seconds={timeout_seconds}")
        time.sleep(0.05)


def run_test(test_function):
    """test_function returns (is_bug, description). Exits with 0, 1 (bug) or 2 (harness error)."""
    try:
        is_bug, description = test_function()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if is_bug else 'OK'}: {description}")
    sys.exit(int(is_bug))


def try_write(handle, data, offset):
    """Returns None on success, and the errno name otherwise."""
    try:
        handle.pwrite(data, offset)
    except nbd.Error as error:
        return error.errno or str(error)


class LocalCluster:
    """Gateways are child processes with a Unix socket, a TCP listener and a group ID of their own."""

    def __init__(self, gateway_count=2, node_count=3, quota="256MiB"):
        self.directory = tempfile.mkdtemp(prefix="qblock-")
        self.gateways, self.clients, self.export_names = {}, [], {}
        try:
            self.run_qblock(
                "cluster",
                "up",
                "--detach",
                "--nbd-port",
                "0",
                "--nodes",
                str(node_count),
                "--quota",
                quota,
                "--gateways",
                str(gateway_count),
            )
            for index in range(gateway_count):
                self.send_signal(f"gateway-{index}", signal.SIGTERM)
                self.start_gateway(index)
        except BaseException:
            self.__exit__()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.clients, *self.gateways.values()]:
            process.kill()
            process.wait()
        for path in glob.glob(f"{self.directory}/*/pid"):
            self.send_signal(os.path.basename(os.path.dirname(path)), signal.SIGKILL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_qblock(self, *arguments, check=True):
        command = [os.environ["QBLOCK"], *arguments]
        if "--cluster" not in arguments:
            command += ["--cluster", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if check and result.returncode:
            raise RuntimeError(f"arguments={arguments} failed: {result.stderr}")
        return result

    def transfer_volume(self, name, destination_name, source_name):
        """Passes `source_name` only if the transfer is refused without it."""
        arguments = ("volume", "transfer", name, "--to", destination_name)
        result = self.run_qblock(*arguments, check=False)
        return self.run_qblock(*arguments, "--from", source_name) if result.returncode else result

    def get_volume_info(self, name):
        return json.loads(self.run_qblock("volume", "info", name, "--json").stdout)

    def describe_volume(self, name):
        info = self.get_volume_info(name)
        return " ".join(f"{key}={info.get(key)}" for key in ("holder", "open_on", "locked_gateways", "attach_epoch"))

    def rebuild_groups_on_new_nodes(self, volume):
        for _ in range(2):
            self.run_qblock("cluster", "add-node")
        wait_until(lambda: self.run_qblock("group", "rebuild", "--yes", "--force", check=False).returncode == 0, 90)
        self.run_qblock("loss", "accept", volume, "--yes")

    def get_process_id(self, name):
        with open(f"{self.directory}/{name}/pid") as file:
            return int(file.read().split()[0])

    def is_cluster_process(self, process_id):
        try:
            with open(f"/proc/{process_id}/cmdline") as file:
                return self.directory in file.read()
        except OSError:
            return False

    def send_signal(self, name, signal_number):
        """Signals a process that the launcher has started. After SIGKILL or SIGTERM, waits for its exit."""
        process_id = self.get_process_id(name)
        if not self.is_cluster_process(process_id):
            return
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            stop_processes([process_id], signal_number)
        else:
            os.kill(process_id, signal_number)

    def get_socket_path(self, index):
        return f"{self.directory}/gateway-{index}/nbd.sock"

    def get_uri(self, index, export=""):
        return f"nbd+unix:///{export}?socket={self.get_socket_path(index)}"

    def start_gateway(self, index, *arguments, thread_count=2):
        log_path = f"{self.directory}/gateway-{index}/log"

        def count_starts():
            with open(log_path) as file:
                return file.read().count("serving NBD")

        start_count = count_starts()
        command = [
            os.environ["QBLOCK"],
            "gateway",
            "run",
            "--config",
            f"{self.directory}/gateway-{index}/config.toml",
            "--socket",
            self.get_socket_path(index),
            "--threads",
            str(thread_count),
            *arguments,
        ]
        # The previous process can hold the TCP port for a moment after its exit.
        for _ in range(20):
            with open(log_path, "a") as log:
                process = subprocess.Popen(
                    command, stdout=log, stderr=log, group=FIRST_GATEWAY_GID + index if os.geteuid() == 0 else None
                )
            self.gateways[index] = process
            wait_until(lambda: count_starts() > start_count or process.poll() is not None)
            if process.poll() is None:
                return
        raise RuntimeError(f"gateway index={index} does not start")

    def stop_gateway(self, index, signal_number=signal.SIGTERM):
        self.gateways[index].send_signal(signal_number)
        self.gateways[index].wait(30)

    def restart_gateway(self, index, signal_number=signal.SIGTERM):
        self.stop_gateway(index, signal_number)
        self.start_gateway(index)

    def partition_gateway(self, index, process_names=None):
        """Drops the gateway's TCP packets to process_names, or to all processes."""
        assert os.environ["QBLOCK_PARENT_NAMESPACE"] != os.readlink("/proc/self/ns/net")
        ports = ",".join(self.get_listen_address(name).rsplit(":")[1] for name in process_names or [])
        selector = f"tcp dport {{ {ports} }}" if ports else "meta l4proto tcp"
        rules = (
            f"table inet partition {{\n chain output {{\n type filter hook output priority 0;\n"
            f" meta skgid {FIRST_GATEWAY_GID + index} {selector} meta mark set 1\n }}\n"
            f" chain input {{\n type filter hook input priority 0;\n meta mark 1 drop\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def remove_partitions(self):
        assert os.environ["QBLOCK_PARENT_NAMESPACE"] != os.readlink("/proc/self/ns/net")
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)

    def get_listen_address(self, name):
        with open(f"{self.directory}/{name}/config.toml") as file:
            return next(line.split('"')[1] for line in file if line.startswith("listen"))

    def open_export(self, index, export):
        handle = nbd.NBD()
        handle.add_meta_context("base:allocation")
        handle.connect_uri(self.get_uri(index, export))
        return handle

    def attach_guest(self, index, volume="quickstart"):
        """With --id, revokes any earlier ID, and has the guests that start from now on use a new one."""
        if HAS_ID:
            command = ["volume", "attach", volume, "--gateway", f"gateway-{index}", "--force", "--json"]
            self.export_names[volume] = json.loads(self.run_qblock(*command).stdout)["export_name"]

    def get_export_name(self, volume):
        return self.export_names.get(volume, volume)

    def start_qemu(self, index, export, reconnect_seconds=130):
        """Starts a guest, which uses the latest ID of export if there is one."""
        return self.start_bare_qemu(index, self.get_export_name(export), reconnect_seconds)

    def start_bare_qemu(self, index, export, reconnect_seconds=130):
        qemu = QemuIo(self.get_socket_path(index), export, reconnect_seconds)
        self.clients.append(qemu.process)
        return qemu

    def count_refused_handshakes(self, index):
        with open(f"{self.directory}/gateway-{index}/log") as file:
            return file.read().count("NBD export refused")

    def run_stale_command(self, index, guest, command):
        """Repeats command until it succeeds or gateway index refuses it or a handshake. Returns its last result."""
        refusal_count, errors = self.count_refused_handshakes(index), []

        def has_reached_gateway():
            error = guest.run_command(command)
            errors.append(error)
            return error is None or "not permitted" in error or self.count_refused_handshakes(index) > refusal_count

        wait_until(has_reached_gateway, 90)
        return errors[-1]

    def read_reply_or_refusal(self, index, guest):
        """Waits for the reply to guest's pending request, or for the first handshake that gateway index refuses."""

        def has_reply():
            return bool(select.select([guest.process.stdout], [], [], 0)[0])

        wait_until(lambda: has_reply() or self.count_refused_handshakes(index), 90)
        return guest.read_output(30).splitlines()[0] if has_reply() else "refused in the handshake"


class QemuIo:
    """qemu-io with the -blockdev options of docs/nbd.md."""

    def __init__(self, socket_path, export, reconnect_seconds=130):
        options = (
            f"driver=nbd,server.type=unix,server.path={socket_path},export={export},discard=unmap,"
            f"reconnect-delay={reconnect_seconds}"
        )
        self.process = subprocess.Popen(
            ["qemu-io", "--image-opts", options],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
        )
        self.read_output(30)

    def read_output(self, timeout_seconds):
        output = b""
        while b"qemu-io> " not in output:
            if not select.select([self.process.stdout], [], [], timeout_seconds)[0]:
                raise TimeoutError(f"no qemu-io prompt after timeout_seconds={timeout_seconds}")
            chunk = os.read(self.process.stdout.fileno(), 65536)
            if not chunk:
                raise RuntimeError(f"qemu-io exited: {output!r}")
            output += chunk
        return output.decode().replace("qemu-io> ", "").strip()

    def run_command(self, command, timeout_seconds=90):
        """Returns None on success, and the line with the error otherwise."""
        self.process.stdin.write(command.encode() + b"\n")
        return next((line for line in self.read_output(timeout_seconds).splitlines() if "failed" in line), None)

    def check_command(self, command):
        error = self.run_command(command)
        if error:
            raise RuntimeError(f"command={command!r}: {error}")

    def kill_process(self):
        self.process.kill()
        self.process.wait()


class ClientShell:
    """Runs client_shell.rs. CLIENT_SHELL names its binary."""

    def __init__(self, cluster):
        self.process = subprocess.Popen(
            [os.environ["CLIENT_SHELL"], cluster.directory],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        cluster.clients.append(self.process)

    def send_command(self, command):
        self.process.stdin.write(command + "\n")

    def read_result(self):
        if not select.select([self.process.stdout], [], [], 90)[0]:
            raise TimeoutError("client_shell printed no result within 90 s")
        return self.process.stdout.readline().strip()

    def run_command(self, command):
        self.send_command(command)
        return self.read_result()

    def check_command(self, command):
        result = self.run_command(command)
        if not result.startswith("ok"):
            raise RuntimeError(f"command={command!r}: {result}")
        return result[3:]
