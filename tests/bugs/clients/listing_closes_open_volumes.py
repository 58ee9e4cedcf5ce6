#!/usr/bin/env python3
"""Listing a restarted gateway's exports lets volumes of running guests be deleted without --force.

`qemu-nbd --list` sends NBD_OPT_LIST and NBD_OPT_INFO, and never enters the transmission phase.

--kill restarts the gateway with SIGKILL instead of SIGTERM.
--control omits the listing.
"""

import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_listing():
    with LocalCluster(gateway_count=1) as cluster:
        guests = {}
        for name in ("deleted", "reverted", "forced"):
            cluster.run_qblock("volume", "create", name, "--size", "64M")
            cluster.run_qblock("snapshot", "create", f"{name}@empty")
            guests[name] = cluster.start_qemu(0, name)
            guests[name].check_command("write -P 0xaa 0 64k")
        cluster.restart_gateway(0, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        print("after the restart:", cluster.describe_volume("deleted"))
        if not IS_CONTROL:
            subprocess.run(["qemu-nbd", "--list", "-k", cluster.get_socket_path(0)], check=True, capture_output=True)
        time.sleep(1)
        print("before the commands:", cluster.describe_volume("deleted"))

        violations = []
        if cluster.run_qblock("volume", "delete", "deleted", "--yes", check=False).returncode == 0:
            violations.append("delete without --force succeeded")
        if cluster.run_qblock("snapshot", "revert", "reverted@empty", "--yes", check=False).returncode == 0:
            violations.append(
                f"revert without --force succeeded (guest: {guests['reverted'].run_command('read -P 0xaa 0 64k')})"
            )
        cluster.run_qblock("snapshot", "revert", "forced@empty", "--yes", "--force")
        if guests["forced"].run_command("write -P 0xaa 0 64k") is None:
            violations.append("the stale guest wrote after a forced revert, without an unlock")
        return bool(violations), "; ".join(violations) or "delete, revert and the stale guest's write were refused"


run_test(test_listing)
