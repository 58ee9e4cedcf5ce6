#!/usr/bin/env python3
"""A gateway's host is cut off for 65 s from the cluster and from its TCP guest, which is restarted elsewhere.

The old guest's waiting write must not overwrite its replacement's data when the partition ends.
--late-write: the old guest sends its write after the partition instead of during it.
--guest-only: only the guest's host is cut off. --control: the partition lasts 20 s, so the connection survives.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, partition_clients


def test_replay():
    is_late_write = "--late-write" in sys.argv
    with LocalCluster() as cluster:
        stale_guest = TcpQemuIo(cluster, 0, "quickstart")
        stale_guest.check_command("write -P 1 0 64k")
        if "--guest-only" not in sys.argv:
            cluster.partition_gateway(0)
        partition_clients(cluster, 0)
        if not is_late_write:
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        time.sleep(20 if IS_CONTROL else 65)
        guest = TcpQemuIo(cluster, 1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        guest.process.communicate(b"quit\n")
        cluster.remove_partitions()
        if is_late_write:
            output = stale_guest.run_command("write -P 0xaa 0 64k")
        else:
            output = stale_guest.read_output(120).splitlines()[0]
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the old guest's write: {output!r}"


enter_network_namespace()
run_test(test_replay)
