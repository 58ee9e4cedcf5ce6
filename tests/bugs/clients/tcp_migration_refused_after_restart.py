#!/usr/bin/env python3
"""A gateway restarts with SIGTERM under an idle TCP guest, which then migrates away, writes and migrates back.

No gateway fails, and both transfers succeed, so every write must succeed. --control: no restart.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_migration():
    with LocalCluster() as cluster:
        guest = TcpQemuIo(cluster, 0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        guest.check_command("read -P 1 0 64k")
        errors = []
        for index in (1, 0):
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", f"gateway-{index}")
            source, guest = guest, TcpQemuIo(cluster, index, "quickstart")
            source.process.communicate(b"quit\n")
            for _ in range(2):
                errors.append(guest.run_command("write -P 2 0 64k"))
                time.sleep(2)
        return any(errors), f"errors={errors}; {cluster.describe_volume('quickstart')}"


run_test(test_migration)
