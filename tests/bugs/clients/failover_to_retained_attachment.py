#!/usr/bin/env python3
"""A guest migrates, and the destination's gateway dies before its first request. The guest is started again on the source.

When the destination's gateway returns, the old guest's waiting write must be refused. --cold: the guest moves by a stop
and a start to a gateway that reaches no controller, and its replacement stops too.
--control: the failover waits until the source has detached.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until


def test_failover():
    is_cold = "--cold" in sys.argv
    with LocalCluster() as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        if is_cold:
            source.process.communicate(b"quit\n")
            cluster.partition_gateway(1, [f"controller-{index}" for index in range(3)])
            # A closed socket has no group ID, so the requests of an earlier connection would pass the filter.
            time.sleep(7)
            stale_guest = cluster.start_qemu(1, "quickstart")
        else:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
            stale_guest = cluster.start_qemu(1, "quickstart")
            source.process.communicate(b"quit\n")
            cluster.stop_gateway(1, signal.SIGKILL)
        stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        time.sleep(10)
        if IS_CONTROL:
            wait_until(lambda: not cluster.get_volume_info("quickstart").get("holder"))
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        if is_cold:
            guest.process.communicate(b"quit\n")
            cluster.remove_partitions()
        else:
            cluster.start_gateway(1)
        output = stale_guest.read_output(60).splitlines()[0]
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        error = None if is_cold else guest.run_command("write -P 0xcc 64k 64k")
        return value != 0xBB, (
            f"the acknowledged 0xbb reads as {value:#x}; the old guest's write: {output!r}; the new guest has {error=}"
        )


enter_network_namespace()
run_test(test_failover)
