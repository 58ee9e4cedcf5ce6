#!/usr/bin/env python3
"""B1, V7: a firewall forgets a remote TCP guest's connection: it resets the guest's packets and drops the gateway's.
The guest reconnects before the gateway has timed the old connection out. Its write must be refused.

Default: gateway-0 is cut off for a few seconds, during which a replacement writes on gateway-1 and stops.
--delete: no gateway fault; the volume is deleted with --force and created again. --control: the connection stays intact.
--loopback: the guest has a loopback address, as behind a local proxy.
"""

import subprocess
import sys

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, SHORT_RECONNECT_SECONDS
from tcp_guest import TcpQemuIo, use_remote_address


def forget_connection(guest):
    lines = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
    port = next(line for line in lines if f"pid={guest.process.pid}," in line).split()[3].split(":")[1]
    rules = (
        "table inet firewall {\n chain clients {\n type filter hook input priority 0;\n"
        f" tcp sport {port} reject with tcp reset\n tcp dport {port} tcp flags & rst == 0 drop\n }}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def test_half_open_connection():
    with LocalCluster(quota="64MiB") as cluster:
        if "--loopback" not in sys.argv:
            use_remote_address(cluster, 0)
        stale_guest = TcpQemuIo(cluster, 0, "quickstart", SHORT_RECONNECT_SECONDS)
        stale_guest.check_command("write -P 1 0 4k")
        if not IS_CONTROL:
            forget_connection(stale_guest)
        if "--delete" in sys.argv:
            cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
            cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        else:
            cluster.partition_gateway(0)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        if "--delete" not in sys.argv:
            cluster.remove_partitions()
            # An open fetches the leader's state, so the guest's new connection is later than the takeover.
            cluster.open_export(0, "quickstart").shutdown()
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"{value=:#x}, expected 0xbb; the stale guest's write: {error or 'applied'}"


enter_network_namespace()
run_test(test_half_open_connection)
