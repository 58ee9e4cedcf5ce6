#!/usr/bin/env python3
"""A gateway is down for 17 s under a guest on the Unix socket, whose read waits. While QEMU's reconnection backs off,
another client writes once through the restarted gateway and leaves.

An unforced deletion must be refused. --control: no other client.
"""

import contextlib
import time

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test


def test_deletion():
    with LocalCluster(gateway_count=1) as cluster:
        cluster.attach_guest(0)
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        cluster.stop_gateway(0)
        guest.process.stdin.write(b"read -P 1 0 64k\n")
        # QEMU tries to reconnect after 1, 3, 7, 15 and 31 s.
        time.sleep(17)
        cluster.start_gateway(0)
        if not IS_CONTROL:
            handle = cluster.open_export(0, "quickstart")
            with contextlib.suppress(nbd.Error):
                handle.trim(MIB, MIB)
            handle.shutdown()
        result = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
        return (
            result.returncode == 0,
            f"`volume delete` without --force: {(result.stdout + result.stderr).strip()[:100]}",
        )


run_test(test_deletion)
