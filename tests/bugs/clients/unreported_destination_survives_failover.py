#!/usr/bin/env python3
"""A guest migrates to a gateway that is cut off from the controllers, where it cannot write. The guest is started
on a third gateway and writes. The partition ends.

The stale guest's write must be refused. --control: the partition begins after the destination's open.
--restart: the stale guest's write waits, and its gateway restarts. --stop: the replacement stops before that.
--detach: `volume detach --force` instead of the failover and the restart. --tcp: that guest uses TCP. Requires root.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import start_guest

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]


def test_failover():
    has_restart = "--restart" in sys.argv
    with LocalCluster(gateway_count=3) as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        if not IS_CONTROL:
            cluster.partition_gateway(1, CONTROLLER_NAMES)
        stale_guest = start_guest(cluster, 1, "quickstart")
        if IS_CONTROL:
            cluster.partition_gateway(1, CONTROLLER_NAMES)
        source.process.communicate(b"quit\n")
        stale_guest.check_command("read -P 1 0 64k")
        if has_restart:
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        time.sleep(8)

        if "--detach" in sys.argv:
            guest, expected_value = None, 1
            cluster.run_qblock("volume", "detach", "quickstart", "--force")
        else:
            guest, expected_value = cluster.start_qemu(2, "quickstart"), 0xBB
            guest.check_command("write -P 0xbb 0 64k")
        if "--stop" in sys.argv:
            guest.process.communicate(b"quit\n")
            guest = None
        if has_restart:
            cluster.stop_gateway(1)
            cluster.remove_partitions()
            cluster.start_gateway(1)
        else:
            cluster.remove_partitions()
            time.sleep(10)
            stale_guest.check_command("read 0 4k")
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        output = stale_guest.read_output(60).splitlines()[0]
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        error = guest and guest.run_command("write -P 0xcc 64k 64k")
        return value != expected_value, (
            f"{value=:#x}, {expected_value=:#x}; the stale guest's write: {output!r}; the replacement's next write: {error}"
        )


enter_network_namespace()
run_test(test_failover)
