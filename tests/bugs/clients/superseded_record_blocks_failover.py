#!/usr/bin/env python3
"""gateway-0 restarts under an idle TCP guest, which then migrates to gateway-1 and only reads. gateway-1's host fails,
and a replacement starts on gateway-2.

Expected (V3): the replacement writes. --control: gateway-0 does not restart. --migrate: the guest migrates on instead.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_failover():
    with LocalCluster(gateway_count=3, quota="64MiB") as cluster:
        source = TcpQemuIo(cluster, 0, "quickstart")
        source.check_command("write -P 1 0 4k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        time.sleep(4)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = TcpQemuIo(cluster, 1, "quickstart")
        source.kill_process()
        destination.check_command("read -P 1 0 4k")
        if "--migrate" in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-2")
        else:
            cluster.stop_gateway(1, signal.SIGKILL)
            time.sleep(6)
        guest = TcpQemuIo(cluster, 2, "quickstart")
        destination.kill_process()
        errors = [guest.run_command("write -P 2 0 4k") for _ in range(3)]
        return any(errors), f"the guest on gateway-2: {errors=}"


run_test(test_failover)
