#!/usr/bin/env python3
"""A firewall rejects the gateway's packets to a TCP guest with its default reply, ICMP port unreachable. The connection
times out. The guest's replacement writes on another gateway and stops, and the rule is removed.

Expected (B1, docs/nbd.md#who-may-write): the old guest's resent write is refused. --control: the firewall drops the packets.
"""

import subprocess
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until
from tcp_guest import TcpQemuIo


def test_rejection():
    with LocalCluster(quota="64MiB") as cluster:
        port = cluster.get_listen_address("gateway-0").split(":")[1]
        stale_guest = TcpQemuIo(cluster, 0, "quickstart")
        stale_guest.check_command("write -P 1 0 4k")
        rules = (
            "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
            f" tcp sport {port} {'drop' if IS_CONTROL else 'reject'}\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        stale_guest.process.stdin.write(b"write -P 0xaa 0 4k\n")
        log_path = Path(cluster.directory, "gateway-0/log")
        wait_until(lambda: "NBD connection ended with an error" in log_path.read_text(), 90)
        print(*(line for line in log_path.read_text().splitlines() if "ended with an error" in line))
        guest = cluster.start_qemu(1, "quickstart")
        wait_until(lambda: guest.run_command("write -P 0xbb 0 4k") is None, 90)
        guest.process.communicate(b"quit\n")
        cluster.remove_partitions()
        output = stale_guest.read_output(140).splitlines()[0]
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the old guest's write: {output!r}"


enter_network_namespace()
run_test(test_rejection)
