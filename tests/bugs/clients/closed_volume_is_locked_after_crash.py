#!/usr/bin/env python3
"""A guest stops, and its gateway is killed and restarted 3 s later. A client reads the volume, which is then
deleted without --force and created again. A new guest on that gateway must be able to write.

--move: instead of the deletion, a guest runs on another gateway and stops; the new guest uses TCP.
--control: the gateway is stopped with SIGTERM.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_new_guest():
    with LocalCluster() as cluster:
        client = cluster.open_export(0, "quickstart")
        client.pwrite(b"\1" * 4096, 0)
        client.shutdown()
        time.sleep(3)
        cluster.restart_gateway(0, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        client = cluster.open_export(1, "quickstart")
        client.pwrite(b"\2" * 4096, 0) if "--move" in sys.argv else client.pread(4096, 0)
        client.shutdown()
        time.sleep(1)
        if "--move" in sys.argv:
            guest = TcpQemuIo(cluster, 0, "quickstart")
        else:
            cluster.run_qblock("volume", "delete", "quickstart", "--yes")
            cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
            guest = cluster.start_qemu(0, "quickstart")
        error = guest.run_command("write -P 3 0 4k")
        return bool(error), f"the new guest's write gave error={error}; {cluster.describe_volume('quickstart')}"


run_test(test_new_guest)
