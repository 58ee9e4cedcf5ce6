#!/usr/bin/env python3
"""The newer of two TCP connections writes a page twice. The older, idle one then writes the first content again.

Without a fault, that write must succeed. --control: it has other content.
"""

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test, try_write


def test_repeated_write():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        older, newer = nbd.NBD(), nbd.NBD()
        for handle in (older, newer):
            handle.connect_uri(f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart")
            handle.pwrite(b"x", MIB)
        for value in (b"a", b"b"):
            newer.pwrite(value * 4096, 0)
        error = try_write(older, (b"c" if IS_CONTROL else b"a") * 4096, 0)
        return bool(error), f"the repeated write has {error=}"


run_test(test_repeated_write)
