#!/usr/bin/env python3
"""A reader has the volume open on gateway-1. A TCP guest starts on gateway-0, migrates to gateway-1 and writes there.

Expected (N7): it survives a restart of gateway-1. --control: no reader.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_restart():
    with LocalCluster(quota="64MiB") as cluster:
        if not IS_CONTROL:
            cluster.start_qemu(1, "quickstart").check_command("read 0 4k")
        cluster.attach_guest(0)
        source = TcpQemuIo(cluster, 0, "quickstart")
        source.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = TcpQemuIo(cluster, 1, "quickstart")
        source.process.communicate(b"quit\n")
        guest.check_command("write -P 2 0 4k")
        cluster.restart_gateway(1)
        error = guest.run_command("write -P 3 0 4k")
        time.sleep(5)
        return error is not None, f"write after the restart: {error}; retry: {guest.run_command('write -P 3 0 4k')}"


run_test(test_restart)
