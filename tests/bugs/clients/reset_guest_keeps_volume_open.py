#!/usr/bin/env python3
"""A firewall resets a remote TCP guest's connection. The guest reconnects, writes and quits. A second connection has written too,
and keeps the attachment meanwhile, as the old one does if the reconnection is immediate.

Expected (docs/nbd.md): one unlock closes the volume, and a new volume of that name is writable from that address.
"""

import subprocess

from local_cluster import LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, use_remote_address, wait_for_disconnection


def test_reimage():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        use_remote_address(cluster, 0)
        port = cluster.get_listen_address("gateway-0").split(":")[1]
        guest = TcpQemuIo(cluster, 0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        other = cluster.open_export(0, "quickstart")
        other.pwrite(b"x", 8192)
        # Only the reply is rejected, so the gateway's end is reset first.
        rules = (
            "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
            f" tcp sport {port} reject with tcp reset\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        guest.process.stdin.write(b"write -P 2 0 4k\n")
        wait_for_disconnection(cluster, 0)
        cluster.remove_partitions()
        assert "failed" not in guest.read_output(140)
        guest.process.communicate(b"quit\n")
        other.shutdown()
        wait_for_disconnection(cluster, 0)
        cluster.run_qblock("volume", "unlock", "quickstart")
        if cluster.get_volume_info("quickstart")["open_on"]:
            return True, f"the volume stays open: {cluster.describe_volume('quickstart')}"
        cluster.run_qblock("volume", "delete", "quickstart", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        error = TcpQemuIo(cluster, 0, "quickstart").run_command("write 0 4k")
        return error is not None, f"the new guest's write: {error or 'applied'}"


enter_network_namespace()
run_test(test_reimage)
