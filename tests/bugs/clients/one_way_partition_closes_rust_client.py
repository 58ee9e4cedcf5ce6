#!/usr/bin/env python3
"""V6, C6: a volume must not be deleted without --force under a running Rust client that receives no packets.

The controllers have recorded its open and its attachment. --control drops the packets in both directions.
--reset partitions with a firewall's TCP resets instead, and --revert reverts instead of deleting.
--snapshot: the client has only a snapshot open.
"""

import os
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, ClientShell, LocalCluster, enter_network_namespace, run_test

CLIENT_GID = 62000
RULES = f"""table inet partition {{
 chain output {{
  type filter hook output priority 0;
  meta skgid {CLIENT_GID} ct mark set 1
 }}
 chain input {{
  type filter hook input priority 0;
 }}
}}
"""


def test_deletion_during_partition():
    with LocalCluster(gateway_count=1) as cluster:
        subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
        cluster.run_qblock("volume", "create", "v", "--size", "1M")
        cluster.run_qblock("snapshot", "create", "v@empty")
        command = ["snapshot", "revert", "v@empty"] if "--revert" in sys.argv else ["volume", "delete", "v"]
        os.setegid(CLIENT_GID)
        shell = ClientShell(cluster)
        os.setegid(0)
        if "--snapshot" in sys.argv:
            shell.check_command("open h c v@empty")
        else:
            shell.check_command("open h c v")
            shell.check_command("await write h 0 4096 7")
        rule = "ct mark 1 drop" if IS_CONTROL else "ct mark 1 ct direction reply drop"
        if "--reset" in sys.argv:
            rule = "ct mark 1 tcp flags & rst == 0 reject with tcp reset"
        subprocess.run(["nft", f"add rule inet partition input {rule}"], check=True)
        start_time = time.monotonic()
        while time.monotonic() - start_time < (8 if "--reset" in sys.argv else 24):
            time.sleep(2)
            result = cluster.run_qblock(*command, "--yes", check=False)
            if not result.returncode:
                break
        seconds = round(time.monotonic() - start_time)
        cluster.remove_partitions()
        output = shell.run_command("await read h 0 4096 0") if not result.returncode else None
        return not result.returncode, f"after seconds={seconds}, {command[1]} returncode={result.returncode}, read={output!r}"


enter_network_namespace()
run_test(test_deletion_during_partition)
