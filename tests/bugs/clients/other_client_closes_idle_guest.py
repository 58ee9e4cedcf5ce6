#!/usr/bin/env python3
"""A gateway restarts under an idle guest. Another client then trims one unused block through it, and disconnects.

`volume delete` without --force must still be refused. --control: that client only reads.
--tcp: the guest uses TCP. --plain: the other client does not negotiate as QEMU does.
"""

import contextlib
import sys

import nbd
from local_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, run_test
from tcp_guest import start_guest


def test_deletion():
    with LocalCluster(gateway_count=1) as cluster:
        cluster.attach_guest(0)
        start_guest(cluster, 0, "quickstart").check_command("write -P 1 0 64k")
        cluster.restart_gateway(0)
        if "--plain" in sys.argv:
            handle = nbd.NBD()
            handle.connect_uri(cluster.get_uri(0, "quickstart"))
        else:
            handle = cluster.open_export(0, "quickstart")
        with contextlib.suppress(nbd.Error):
            (handle.pread if IS_CONTROL else handle.trim)(BLOCK_BYTES, MIB)
        handle.shutdown()
        result = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
        return result.returncode == 0, f"deletion under a running guest: {(result.stdout + result.stderr).strip()}"


run_test(test_deletion)
