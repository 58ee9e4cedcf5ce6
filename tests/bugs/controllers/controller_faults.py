"""Faults and observations of controllers that run as separate processes. Requires root, strace and nftables."""

import contextlib
import os
import subprocess
import time

from separate_processes import read_file, run_command, wait_until


@contextlib.contextmanager
def inject_into_system_calls(process, system_call, injection, *options):
    """Applies strace's `injection` to `system_call` in all threads of `process`."""
    command = ["strace", "-qq", "-f", "-o", os.devnull, *options, "-e", f"trace={system_call}"]
    tracer = subprocess.Popen([*command, "-e", f"inject={system_call}:{injection}", "-p", str(process.pid)])
    try:
        is_attached = wait_until(lambda: b"TracerPid:\t0" not in read_file(f"/proc/{process.pid}/status"), 60)
        assert is_attached, "strace did not attach"
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def add_firewall_rules(rules):
    """Applies the nftables `rules` to all packets of this network namespace."""
    chain = "\n".join(["type filter hook output priority 0", *rules])
    run_command("nft", "-f", "-", input=f"table ip faults {{ chain output {{\n{chain}\n}}\n}}\n")


def get_port(controller):
    return controller["address"].rsplit(":", 1)[1]


def fetch_controllers(cluster):
    """Returns the controllers with the leader first, or None if no leader answers."""
    controllers = cluster.get_json("controller", "list")
    if isinstance(controllers, list) and any(info["is_leader"] for info in controllers):
        return sorted(controllers, key=lambda info: not info["is_leader"])
    return None


def list_controllers(cluster):
    """Like `fetch_controllers`, but waits for a leader."""
    controllers = wait_until(lambda: fetch_controllers(cluster), 60)
    assert controllers, "the controllers have no leader"
    return controllers


def wait_for_volume_creation(cluster, timeout_seconds):
    """Returns the failures: none if `volume create` succeeds within `timeout_seconds`."""

    def create_volume():
        result = cluster.run_qblock("volume", "create", f"v{time.time_ns()}", "--size", "1MiB", check=False)
        return result.returncode == 0

    if wait_until(create_volume, timeout_seconds):
        return []
    return [f"no volume was created within {timeout_seconds=}: {cluster.get_health()}"]
