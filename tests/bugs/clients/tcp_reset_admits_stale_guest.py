#!/usr/bin/env python3
"""A firewall resets a TCP guest's connection during a write. Its replacement writes on another gateway and stops.

The old guest's resent write must be refused. --remote: its address is not a loopback address. Requires root.
"""

import subprocess
import sys

from local_cluster import LocalCluster, enter_network_namespace, run_test, wait_until
from tcp_guest import TcpQemuIo, use_remote_address, wait_for_disconnection


def test_reset():
    with LocalCluster(quota="64MiB") as cluster:
        port = cluster.get_listen_address("gateway-0").split(":")[1]
        if "--remote" in sys.argv:
            use_remote_address(cluster, 0)
        stale_guest = TcpQemuIo(cluster, 0, "quickstart")
        stale_guest.check_command("write -P 1 0 4k")
        rules = (
            "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
            f" tcp sport {port} reject with tcp reset\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        stale_guest.process.stdin.write(b"write -P 0xaa 0 4k\n")
        wait_for_disconnection(cluster, 0)
        guest = cluster.start_qemu(1, "quickstart")
        # gateway-0 holds the volume until the controllers have its report.
        wait_until(lambda: guest.run_command("write -P 0xbb 0 4k") is None, 90)
        guest.process.communicate(b"quit\n")
        cluster.remove_partitions()
        output = stale_guest.read_output(140).splitlines()[0]
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the old guest's write: {output!r}"


enter_network_namespace()
run_test(test_reset)
