#!/usr/bin/env python3
"""V12: a firewall resets a remote TCP guest's connection once during its live migration. QEMU reconnects and writes.
The destination's first write must succeed.

--back: the reset precedes the migration, and the guest only reads after it. It migrates away, writes, and migrates back.
--restart: the source's gateway restarts instead. --control: no reset.
"""

import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, use_remote_address


def reset_connection(guest):
    """The reply to the guest's next request resets its connection."""
    if not IS_CONTROL:
        lines = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True, check=True).stdout.splitlines()
        port = next(line for line in lines if f"pid={guest.process.pid}," in line).split()[3].split(":")[1]
        rules = (
            "table inet firewall {\n chain clients {\n type filter hook input priority 0;\n"
            f" tcp dport {port} tcp flags & rst == 0 reject with tcp reset\n }}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    guest.check_command("read 0 4k")


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:

        def migrate_guest(source, index, command=None):
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", f"gateway-{index}")
            destination = TcpQemuIo(cluster, index, "quickstart")
            if command:
                cluster.restart_gateway(0) if "--restart" in sys.argv else reset_connection(source)
                source.check_command(command)
            source.process.communicate(b"quit\n")
            time.sleep(1)
            return destination

        use_remote_address(cluster, 0)
        cluster.attach_guest(0)
        guest = TcpQemuIo(cluster, 0, "quickstart")
        guest.check_command("write 0 4k")
        if "--back" in sys.argv:
            reset_connection(guest)
            guest = migrate_guest(guest, 1)
            guest.check_command("write 0 4k")
            guest = migrate_guest(guest, 0)
        else:
            guest = migrate_guest(guest, 1, "write 0 4k")
        errors = [guest.run_command("write 0 4k") for _ in range(2)]
        return any(errors), f"the migrated guest's writes: {errors=}"


enter_network_namespace()
run_test(test_migration)
