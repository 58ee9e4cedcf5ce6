#!/usr/bin/env python3
"""A TCP guest's host is cut off for 65 s. `volume detach --force` must then stop its later writes.

--revert: `snapshot revert --force` instead. --delete: `volume delete` without --force, which must be refused.
--control: the partition lasts 10 s.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test
from tcp_guest import TcpQemuIo, partition_clients


def test_command():
    with LocalCluster() as cluster:
        cluster.run_qblock("snapshot", "create", "quickstart@empty")
        guest = TcpQemuIo(cluster, 0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        partition_clients(cluster, 0)
        time.sleep(10 if IS_CONTROL else 65)
        if "--delete" in sys.argv:
            result = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
            return result.returncode == 0, f"deletion under a running guest: returncode={result.returncode}"
        if "--revert" in sys.argv:
            result = cluster.run_qblock("snapshot", "revert", "quickstart@empty", "--yes", "--force")
        else:
            result = cluster.run_qblock("volume", "detach", "quickstart", "--force")
        state = cluster.describe_volume("quickstart")
        cluster.remove_partitions()
        error = guest.run_command("write -P 0xaa 0 64k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value == 0xAA, f"after {result.stdout.strip()!r} with {state}, error={error} value={value:#x}"


enter_network_namespace()
run_test(test_command)
