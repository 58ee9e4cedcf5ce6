#!/usr/bin/env python3
"""A guest stops, and its gateway's host crashes. The volume is written elsewhere. A new TCP guest must be able to write."""

import signal

from local_cluster import LocalCluster, run_test, wait_until
from tcp_guest import TcpQemuIo


def write_and_close(cluster, gateway_index):
    client = cluster.open_export(gateway_index, "quickstart")
    client.pwrite(b"x" * 4096, 0)
    client.shutdown()
    wait_until(lambda: not cluster.get_volume_info("quickstart")["open_on"], 90)


def test_new_guest():
    with LocalCluster(quota="64MiB") as cluster:
        write_and_close(cluster, 0)
        cluster.stop_gateway(0, signal.SIGKILL)
        cluster.start_gateway(0)
        write_and_close(cluster, 1)
        error = TcpQemuIo(cluster, 0, "quickstart").run_command("write -P 3 0 4k")
        return bool(error), f"the new guest's write: {error or 'applied'}"


run_test(test_new_guest)
