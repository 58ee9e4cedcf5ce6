#!/usr/bin/env python3
"""A firewall resets the guest's end of a TCP connection, and drops that connection's other packets. The guest reconnects
at once and later quits. After the gateway's end has timed out, the volume is deleted and created again.

Expected (N5, V1): a new guest can use the new volume. --control: no reset.
"""

import subprocess
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until
from tcp_guest import TcpQemuIo


def test_reimage():
    with LocalCluster(quota="64MiB") as cluster:
        address = cluster.get_listen_address("gateway-0")
        cluster.attach_guest(0)
        old_guest = TcpQemuIo(cluster, 0, "quickstart")
        old_guest.check_command("write -P 1 0 4k")
        if not IS_CONTROL:
            sockets = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", address], text=True)
            client_port, port = sockets.split()[2].split(":")[1], address.split(":")[1]
            rules = (
                "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
                f" tcp sport {client_port} tcp dport {port} reject with tcp reset\n }}\n}}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
            old_guest.check_command("write -P 2 0 4k")
            log_path = Path(cluster.directory, "gateway-0/log")
            wait_until(lambda: "NBD connection ended with an error" in log_path.read_text(), 120)
        old_guest.check_command("write -P 3 0 4k")
        old_guest.process.communicate(b"quit\n")
        time.sleep(2)
        is_forced = bool(cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False).returncode)
        if is_forced:
            cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        cluster.attach_guest(0)
        guest = TcpQemuIo(cluster, 0, "quickstart")
        errors = [guest.run_command("read -P 0 0 4k"), guest.run_command("write -P 4 0 4k")]
        return any(errors), f"the new guest's {errors=}; deletion: {is_forced=}"


enter_network_namespace()
run_test(test_reimage)
