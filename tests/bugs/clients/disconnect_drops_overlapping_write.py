#!/usr/bin/env python3
"""The newer of two TCP connections writes a byte. While the gateway is paused, the older one overwrites that byte,
writes another one, sends NBD_CMD_DISC and closes.

Both writes must apply. --control: the newer connection has written elsewhere.
"""

import contextlib
import os
import signal

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test, wait_until


def test_disconnect():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
        older, newer = nbd.NBD(), nbd.NBD()
        older.connect_uri(uri)
        older.pwrite(b"x", 2 * MIB)
        newer.connect_uri(uri)
        newer.pwrite(b"x", 3 * MIB if IS_CONTROL else 0)
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, cluster.gateways[0].pid, os.WSTOPPED)
        for offset in (0, MIB):
            older.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"y")), offset)
        older.aio_disconnect(0)
        del older
        cluster.gateways[0].send_signal(signal.SIGCONT)
        wait_until(lambda: newer.pread(1, MIB) == b"y")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: newer.pread(1, 0) == b"y", 4)
        is_applied = newer.pread(1, 0) == b"y"
        return not is_applied, f"the overlapping write has {is_applied=}"


run_test(test_disconnect)
