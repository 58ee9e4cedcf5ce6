#!/usr/bin/env python3
"""A remote TCP reader (a backup) on gateway-1 is killed with an unread reply. A guest then starts on gateway-0, writes, and
migrates to gateway-1 over TCP. There is no fault and no failover.

Expected (V12): the migrated guest writes. --control: the reader has read its reply.
--running: the guest is already writing on gateway-1, and migrates to gateway-0 first.
"""

import select
import sys
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, use_remote_address


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        use_remote_address(cluster, 1)
        guest = TcpQemuIo(cluster, 1, "quickstart") if "--running" in sys.argv else None
        if guest:
            guest.check_command("write 0 4k")
        reader = nbd.NBD()
        reader.connect_uri(f"nbd://{cluster.get_listen_address('gateway-1')}/quickstart")
        reader.pread(4096, 0)
        if not IS_CONTROL:
            reader.aio_pread(nbd.Buffer(4096), 0)
            assert select.select([reader.aio_get_fd()], [], [], 90)[0]
        del reader
        time.sleep(2)
        print(cluster.describe_volume("quickstart"))
        if guest:
            guest.check_command("write 0 4k")
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
            guest.process.communicate(b"quit\n")
        source = TcpQemuIo(cluster, 0, "quickstart")
        source.check_command("write -P 1 0 4k")
        print(cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1").stdout.strip())
        destination = TcpQemuIo(cluster, 1, "quickstart")
        source.process.communicate(b"quit\n")
        errors = [destination.run_command("write -P 2 0 4k") for _ in range(3)]
        return any(errors), f"the migrated guest's {errors=}; {cluster.describe_volume('quickstart')}"


enter_network_namespace()
run_test(test_migration)
