#!/usr/bin/env python3
"""A loopback TCP client closes its socket with an unread reply, as a killed guest does, which causes a reset.

The volume must count as closed.
"""

import select

import nbd
from local_cluster import LocalCluster, run_test, wait_until


def test_reset():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart")
        handle.pwrite(b"x", 0)
        handle.aio_flush()
        assert select.select([handle.aio_get_fd()], [], [], 90)[0]
        del handle
        try:
            wait_until(lambda: not cluster.get_volume_info("quickstart")["open_on"], 60)
        except TimeoutError:
            return True, f"the volume stays open: {cluster.describe_volume('quickstart')}"
        return False, "the volume is closed"


run_test(test_reset)
