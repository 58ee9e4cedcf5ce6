#!/usr/bin/env python3
"""A TCP guest is killed, which looks like the close of its proxy, and a new one starts: on the same gateway, after a revert,
after the reuse of the volume's name, and on another gateway, from which it migrates back.
--second-transfer: its next transfer is permitted before it writes there.

Expected: every new guest writes. A bare name needs `volume unlock` before the revert, the deletion and the move; --id needs none.
"""

import sys

from local_cluster import LocalCluster, run_test, wait_until, HAS_ID
from tcp_guest import TcpQemuIo, wait_for_disconnection


def test_replacements():
    with LocalCluster(quota="64MiB") as cluster:
        errors = {}

        def run_guest(history):
            cluster.attach_guest(0)
            guest = TcpQemuIo(cluster, 0, "quickstart")
            errors[history] = guest.run_command("write 0 4k")
            guest.kill_process()
            wait_for_disconnection(cluster, 0)
            if history != "creation":
                command = ["volume", "detach" if HAS_ID else "unlock", "quickstart"]
                wait_until(lambda: cluster.run_qblock(*command, check=False).returncode == 0)

        cluster.run_qblock("snapshot", "create", "quickstart@base")
        run_guest("creation")
        run_guest("kill")
        cluster.run_qblock("snapshot", "revert", "quickstart@base", "--yes")
        run_guest("revert")
        cluster.run_qblock("volume", "delete", "quickstart", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        run_guest("reuse")
        cluster.attach_guest(1)
        source = TcpQemuIo(cluster, 1, "quickstart")
        source.check_command("write 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        source.process.communicate(b"quit\n")
        guest = TcpQemuIo(cluster, 0, "quickstart")
        if "--second-transfer" in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1", "--from", "gateway-0")
        errors["migration"] = guest.run_command("write 0 4k")
        return any(errors.values()), f"{errors=}"


run_test(test_replacements)
