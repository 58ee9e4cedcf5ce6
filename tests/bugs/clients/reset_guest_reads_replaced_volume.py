#!/usr/bin/env python3
"""A TCP guest is cut off, and the gateway sees a reset (--timeout: a timeout). Its volume is deleted with --force and created
again, and a new guest writes on gateway-1. The partition ends, and the old guest reconnects. No gateway restarts.

Expected (N5, B3): the old guest gets errors. --control: the gateway restarts before it sees the connection's end.
--restart: it restarts after that.
"""

import subprocess
import sys

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, wait_for_disconnection


def test_replacement():
    with LocalCluster(quota="64MiB") as cluster:
        port = cluster.get_listen_address("gateway-0").split(":")[1]
        old_guest = TcpQemuIo(cluster, 0, "quickstart", 130 if "--timeout" in sys.argv else 40)
        old_guest.check_command("write -P 1 0 4k")
        verdict = "drop" if IS_CONTROL or "--timeout" in sys.argv else "reject with tcp reset"
        rules = (
            "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
            f" tcp sport {port} {verdict}\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        old_guest.process.stdin.write(b"read -v 0 16\n")
        if IS_CONTROL:
            cluster.restart_gateway(0, 9)
        else:
            wait_for_disconnection(cluster, 0)
        if "--restart" in sys.argv:
            cluster.restart_gateway(0)
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        cluster.remove_partitions()
        output = old_guest.read_output(150).splitlines()[0]
        error = old_guest.run_command("write -P 0xee 0 4k")
        return "bb bb" in output or not error, f"the deleted volume's guest: read={output!r} write={error or 'applied'}"


enter_network_namespace()
run_test(test_replacement)
