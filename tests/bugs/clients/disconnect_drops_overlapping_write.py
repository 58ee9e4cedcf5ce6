#!/usr/bin/env python3
"""The newer of two TCP connections writes a byte. While the gateway is paused, the older one overwrites that byte,
writes another one, sends NBD_CMD_DISC and closes.

The gateway cannot tell that from a delayed write of a predecessor, so it must keep the acknowledged byte, and apply the
other write. An older connection that awaits its reply must then be able to overwrite the byte.
--control: the newer connection has written elsewhere, so both writes must apply.
"""

import os
import signal

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test, wait_until


def test_disconnect():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
        older, awaiting, newer = nbd.NBD(), nbd.NBD(), nbd.NBD()
        older.connect_uri(uri)
        older.pwrite(b"x", 2 * MIB)
        awaiting.connect_uri(uri)
        newer.connect_uri(uri)
        newer.pwrite(b"x", 3 * MIB if IS_CONTROL else 0)
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.gateways[0].pid, os.WSTOPPED)
        # Writes to one block apply in order, so the second one shows that the first has ended.
        for offset in (0, 1):
            older.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"y")), offset)
        older.aio_disconnect(0)
        del older
        cluster.gateways[0].send_signal(signal.SIGCONT)
        wait_until(lambda: newer.pread(1, 1) == b"y")
        values = [bytes(newer.pread(1, 0))]
        awaiting.pwrite(b"z", 0)
        awaiting.shutdown()
        values.append(bytes(newer.pread(1, 0)))
        expected = [b"y" if IS_CONTROL else b"x", b"z"]
        return values != expected, f"{values=}, {expected=}"


run_test(test_disconnect)
