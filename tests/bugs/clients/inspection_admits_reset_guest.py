#!/usr/bin/env python3
"""A TCP guest's connection is reset, and it has not reconnected yet. `qemu-img info` inspects the volume from that address.
The volume is deleted with --force and created again, and a new guest writes on gateway-1. No gateway restarts.

Expected (N5, B3): the old guest gets errors. --control: no inspection.
"""

import signal
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, wait_for_disconnection


def test_replacement():
    with LocalCluster(quota="64MiB") as cluster:
        address = cluster.get_listen_address("gateway-0")
        old_guest = TcpQemuIo(cluster, 0, "quickstart", 30)
        old_guest.check_command("write -P 1 0 4k")
        rules = (
            "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
            f" tcp sport {address.split(':')[1]} reject with tcp reset\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        old_guest.process.stdin.write(b"read -v 0 16\n")
        wait_for_disconnection(cluster, 0)
        old_guest.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        cluster.remove_partitions()
        if not IS_CONTROL:
            subprocess.run(["qemu-img", "info", f"nbd://{address}/quickstart"], capture_output=True, check=True)
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        old_guest.process.send_signal(signal.SIGCONT)
        output = old_guest.read_output(140).splitlines()[0]
        error = old_guest.run_command("write -P 0xee 0 4k")
        return "bb bb" in output or not error, f"the deleted volume's guest: read={output!r} write={error or 'applied'}"


enter_network_namespace()
run_test(test_replacement)
