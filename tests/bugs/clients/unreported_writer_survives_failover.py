#!/usr/bin/env python3
"""A guest is stopped and started while its gateway reaches no controller, and writes under the retained attachment.

The gateway fails, and the guest is started elsewhere. When the gateway returns, the old guest's write must be refused.
--control: the gateway reaches the controllers until it fails.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def test_failover():
    with LocalCluster() as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        guest.process.communicate(b"quit\n")
        time.sleep(1)
        if not IS_CONTROL:
            cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        stale_guest = cluster.start_qemu(0, "quickstart")
        stale_guest.check_command("write -P 2 0 64k")
        cluster.stop_gateway(0, signal.SIGKILL)
        stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")

        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        guest.process.communicate(b"quit\n")
        if not IS_CONTROL:
            cluster.remove_partitions()
        cluster.start_gateway(0)
        output = stale_guest.read_output(60).splitlines()[0]
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the old guest's write: {output!r}"


enter_network_namespace()
run_test(test_failover)
