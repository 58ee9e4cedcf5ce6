#!/usr/bin/env python3
"""A TCP guest is cut off, and the gateway sees a reset (--timeout: a timeout). Its volume is deleted with --force and created
again, and a new guest writes on gateway-1. The partition ends, and the old guest reconnects. No gateway restarts.

Expected (N5, B3): the old guest gets errors. --control: the gateway restarts before it sees the connection's end.
--restart: it restarts after that.
"""

import subprocess
import sys
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until
from tcp_guest import TcpQemuIo


def test_replacement():
    with LocalCluster(quota="64MiB") as cluster:
        port = cluster.get_listen_address("gateway-0").split(":")[1]
        old_guest = TcpQemuIo(cluster, 0, "quickstart")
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
            log_path = Path(cluster.directory, "gateway-0/log")
            wait_until(lambda: "NBD connection ended with an error" in log_path.read_text(), 90)
        if "--restart" in sys.argv:
            wait_until(lambda: not list(Path(cluster.directory).glob("gateway-0/nbd-clients/*/[0-9]*")))
            cluster.restart_gateway(0)
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        cluster.remove_partitions()
        output = old_guest.read_output(140).splitlines()[0]
        error = old_guest.run_command("write -P 0xee 0 4k")
        return "bb bb" in output or not error, f"the deleted volume's guest: read={output!r} write={error or 'applied'}"


enter_network_namespace()
run_test(test_replacement)
