#!/usr/bin/env python3
"""A TCP guest ends without reconnecting to its restarted gateway. The operator runs `volume unlock`, deletes the
volume without --force, and creates one of that name.

Expected (docs/nbd.md#who-may-write): a new guest can write. --control: no restart.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_unlock():
    with LocalCluster(quota="64MiB") as cluster:
        guest = TcpQemuIo(cluster, 0, "quickstart")
        guest.check_command("write 0 4k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        guest.kill_process()
        time.sleep(5)
        cluster.run_qblock("volume", "unlock", "quickstart")
        cluster.run_qblock("volume", "delete", "quickstart", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "8M")
        error = TcpQemuIo(cluster, 0, "quickstart").run_command("write 0 4k")
        return error is not None, f"the new guest's write: {error or 'applied'}"


run_test(test_unlock)
