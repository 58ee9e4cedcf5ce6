#!/usr/bin/env python3
"""A TCP guest connects while gateway-0 reaches no controller, and writes once it does. The gateway and the guest are killed.
A replacement writes on gateway-1, and the operator runs `volume unlock`. gateway-0 returns, and the guest migrates back.

Expected (V12, docs/nbd.md#who-may-write): after the unlock, the migrated guest writes. --control: the first guest connects with a leader.
--early-kill: the gateway is killed at most 1 s after the write.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo


def test_unlock():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.open_export(0, "quickstart").shutdown()
        if not IS_CONTROL:
            cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        old_guest = TcpQemuIo(cluster, 0, "quickstart")
        if not IS_CONTROL:
            cluster.remove_partitions()
        old_guest.check_command("write -P 1 0 4k")
        if "--early-kill" not in sys.argv:
            time.sleep(2)
        cluster.stop_gateway(0, signal.SIGKILL)
        old_guest.kill_process()
        replacement = TcpQemuIo(cluster, 1, "quickstart")
        replacement.check_command("write -P 2 0 4k")
        cluster.run_qblock("volume", "unlock", "quickstart")
        print("after the unlock:", cluster.describe_volume("quickstart"))
        cluster.start_gateway(0)
        time.sleep(2)
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        destination = TcpQemuIo(cluster, 0, "quickstart")
        replacement.process.communicate(b"quit\n")
        errors = [destination.run_command("write -P 3 0 4k") for _ in range(2)]
        return any(errors), f"the migrated guest's {errors=}"


enter_network_namespace()
run_test(test_unlock)
