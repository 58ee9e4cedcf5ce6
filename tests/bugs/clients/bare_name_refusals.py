#!/usr/bin/env python3
"""Each scenario ends with a step that no stale client endangers. The first argument selects one.

Expected: that step succeeds without `volume unlock`. By bare name the gateway cannot rule out a stale client, and refuses.
"""

import signal
import subprocess
import sys

from local_cluster import HAS_ID, LocalCluster, run_test


def start_writer(cluster: LocalCluster, gateway_index: int):
    cluster.attach_guest(gateway_index)
    guest = cluster.start_qemu(gateway_index, "quickstart")
    guest.check_command("write -P 1 0 4k")
    return guest


def delete_after_reconnection(cluster: LocalCluster) -> str | None:
    """A guest reconnects after its gateway's restart, writes and stops. Its volume is then deleted."""
    guest = start_writer(cluster, 0)
    cluster.restart_gateway(0)
    guest.check_command("write -P 2 0 4k")
    guest.process.communicate(b"quit\n")
    if HAS_ID:
        cluster.run_qblock("volume", "detach", "quickstart")
    result = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
    return result.stderr.strip() if result.returncode else None


def return_to_gateway(cluster: LocalCluster) -> str | None:
    """A guest is killed, runs on the other gateway, stops, and starts on the first one again."""
    start_writer(cluster, 0).kill_process()
    start_writer(cluster, 1).process.communicate(b"quit\n")
    cluster.attach_guest(0)
    return cluster.start_qemu(0, "quickstart").run_command("write -P 2 0 4k")


def start_beside_writer(cluster: LocalCluster) -> str | None:
    """A guest starts while a tool on the other gateway has written, and writes after that tool's exit."""
    tool = cluster.start_bare_qemu(1, "quickstart")
    tool.check_command("write -P 1 0 4k")
    guest = cluster.start_qemu(0, "quickstart")
    tool.process.communicate(b"quit\n")
    return guest.run_command("write -P 2 0 4k")


def reuse_snapshot_name(cluster: LocalCluster) -> str | None:
    """QEMU is killed while it reads a snapshot. The next backup uses a new snapshot of that name."""
    cluster.run_qblock("snapshot", "create", "quickstart@nightly")
    command = ["qemu-io", "--read-only", "--format", "raw", cluster.get_uri(0, "quickstart@nightly")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as backup:
        assert backup.stdout.read(8) == b"qemu-io>"
        backup.kill()
    cluster.run_qblock("snapshot", "delete", "quickstart@nightly", "--yes")
    cluster.run_qblock("snapshot", "create", "quickstart@nightly")
    result = subprocess.run([*command, "--cmd", "read 0 4k"], capture_output=True, text=True)
    return " ".join(result.stderr.split()) if result.returncode else None


def open_without_claim_file(cluster: LocalCluster) -> str | None:
    """A gateway cannot write its claim file. A guest starts without a leader, and writes once there is one."""
    cluster.attach_guest(0)
    cluster.stop_gateway(0)
    subprocess.run(["mount", "--bind", "--read-only", *[f"{cluster.directory}/gateway-0/claims"] * 2], check=True)
    cluster.start_gateway(0)
    controller_names = [f"controller-{index}" for index in range(3)]
    for name in controller_names:
        cluster.send_signal(name, signal.SIGSTOP)
    guest = cluster.start_qemu(0, "quickstart")
    for name in controller_names:
        cluster.send_signal(name, signal.SIGCONT)
    return guest.run_command("write -P 2 0 4k")


SCENARIOS = [
    delete_after_reconnection,
    return_to_gateway,
    start_beside_writer,
    reuse_snapshot_name,
    open_without_claim_file,
]


def test_scenario():
    (scenario,) = (scenario for scenario in SCENARIOS if scenario.__name__ == sys.argv[1])
    with LocalCluster(quota="64MiB") as cluster:
        error = scenario(cluster)
        return error is not None, f"the last step has {error=}"


run_test(test_scenario)
