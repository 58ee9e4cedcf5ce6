#!/usr/bin/env python3
"""A TCP guest connects while its gateway reaches no controller, and sends no request. The gateway and the guest are killed.
The volume grows, the gateway restarts with all controllers reachable, and a new TCP guest starts.

Expected (B4, V11): the new guest, which has the new size, reads and writes. --control: the first guest connects with a leader.
--old-end: its reads end at the old size.
"""

import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo


def test_size():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        cluster.open_export(0, "quickstart").shutdown()
        if not IS_CONTROL:
            cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        old_guest = TcpQemuIo(cluster, 0, "quickstart")
        old_guest.check_command("sleep 500")
        cluster.stop_gateway(0, signal.SIGKILL)
        old_guest.kill_process()
        if not IS_CONTROL:
            cluster.remove_partitions()
        cluster.run_qblock("volume", "resize", "quickstart", "--size", "2G")
        cluster.start_gateway(0)
        guest = TcpQemuIo(cluster, 0, "quickstart")
        offset = (1 << 30) - 4096 if "--old-end" in sys.argv else 0
        errors = [guest.run_command(f"{command} {offset} 4k") for command in ("read", "read", "write", "read")]
        return any(errors), f"the new guest's {errors=}"


enter_network_namespace()
run_test(test_size)
