#!/usr/bin/env python3
"""A TCP guest is killed, which looks like the close of its proxy, and a new one starts: on the same gateway, after a revert,
after the reuse of the volume's name, and on another gateway, from which it migrates back.
--second-transfer: its next transfer is permitted before it writes there.

Expected (V3, V12): every new guest writes, without `volume unlock`.
"""

import sys

from local_cluster import LocalCluster, run_test, wait_until
from tcp_guest import TcpQemuIo


def test_replacements():
    with LocalCluster(quota="64MiB") as cluster:
        errors = {}

        def run_guest(history):
            guest = TcpQemuIo(cluster, 0, "quickstart")
            errors[history] = guest.run_command("write 0 4k")
            guest.kill_process()
            wait_until(lambda: not cluster.get_volume_info("quickstart")["open_on"], 90)

        cluster.run_qblock("snapshot", "create", "quickstart@base")
        run_guest("creation")
        run_guest("kill")
        cluster.run_qblock("snapshot", "revert", "quickstart@base", "--yes")
        run_guest("revert")
        cluster.run_qblock("volume", "delete", "quickstart", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        run_guest("reuse")
        source = TcpQemuIo(cluster, 1, "quickstart")
        source.check_command("write 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        source.process.communicate(b"quit\n")
        guest = TcpQemuIo(cluster, 0, "quickstart")
        wait_until(lambda: cluster.get_volume_info("quickstart")["open_on"] == ["gateway-0"], 90)
        if "--second-transfer" in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        errors["migration"] = guest.run_command("write 0 4k")
        return any(errors.values()), f"{errors=}"


run_test(test_replacements)
