#!/usr/bin/env python3
"""A TCP guest ends without reconnecting to its restarted gateway-0. The volume is deleted with --force and created again,
while a Unix reader on gateway-1 has the old one open. The operator runs `volume unlock`, as the README advises.

Expected: a new TCP guest on gateway-0 works, or the unlock says why not. --control: no reader.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_unlock():
    with LocalCluster(quota="64MiB") as cluster:
        old_guest = TcpQemuIo(cluster, 0, "quickstart")
        old_guest.check_command("write -P 1 0 4k")
        _reader = None if IS_CONTROL else cluster.open_export(1, "quickstart")
        cluster.restart_gateway(0)
        old_guest.kill_process()
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        result = cluster.run_qblock("volume", "unlock", "quickstart")
        guest = TcpQemuIo(cluster, 0, "quickstart")
        errors = [guest.run_command(f"{command} 0 4k") for command in ("read", "write")]
        return any(errors), f"after {(result.stdout + result.stderr).strip()!r}, the new guest's {errors=}"


run_test(test_unlock)
