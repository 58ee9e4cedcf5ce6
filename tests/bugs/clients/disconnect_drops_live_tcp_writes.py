#!/usr/bin/env python3
"""The older of two live TCP connections sends 16 writes and NBD_CMD_DISC, and closes, while the gateway is paused.

The newer one has written only elsewhere, so the writes must apply. --control: the newer one has not written.
"""

import signal
import time

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test


def test_disconnect():
    with LocalCluster(gateway_count=1) as cluster:
        uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
        first, second = nbd.NBD(), nbd.NBD()
        first.connect_uri(uri)
        first.pwrite(b"x", 2 * MIB)
        second.connect_uri(uri)
        if not IS_CONTROL:
            second.pwrite(b"x", MIB)
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        for offset in range(16):
            first.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"y")), offset)
        first.aio_disconnect(0)
        del first
        time.sleep(0.1)
        cluster.gateways[0].send_signal(signal.SIGCONT)
        time.sleep(2)
        applied_count = second.pread(16, 0).count(b"y")
        return applied_count < 16, f"{applied_count} of 16 writes before NBD_CMD_DISC were applied"


run_test(test_disconnect)
