#!/usr/bin/env python3
"""One client has two open TCP connections, as multi-conn permits. Without a fault, no request may fail.

The second connection trims and writes 32 ranges, and the first then trims them. --control: Unix sockets.
"""

import nbd
from local_cluster import BLOCK_BYTES, IS_CONTROL, LocalCluster, run_test


def test_connections():
    with LocalCluster(gateway_count=1) as cluster:
        first, second = nbd.NBD(), nbd.NBD()
        for handle in (first, second):
            tcp_uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
            handle.connect_uri(cluster.get_uri(0, "quickstart") if IS_CONTROL else tcp_uri)
            handle.pread(1, 0)
        offsets, errors = range(0, 32 * BLOCK_BYTES, BLOCK_BYTES), []
        for offset in offsets:
            second.trim(BLOCK_BYTES, offset)
            second.pwrite(b"x" * BLOCK_BYTES, offset)
        for offset in offsets:
            assert first.pread(1, offset) == b"x"
            try:
                first.trim(BLOCK_BYTES, offset)
            except nbd.Error as error:
                errors.append(error.errno)
        return bool(errors), f"{len(errors)} of {len(offsets)} trims failed with {set(errors)}"


run_test(test_connections)
