#!/usr/bin/env python3
"""After an earlier failover, a new guest opens the volume on the restarted gateway, which is cut off from the controllers.

An unforced deletion must fail. --control: the first guest was stopped normally. Requires root.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test

enter_network_namespace()


def test_deletion():
    with LocalCluster() as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        if IS_CONTROL:
            guest.process.communicate(b"quit\n")
            time.sleep(1)
        cluster.stop_gateway(0, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        guest.kill_process()
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        guest.process.communicate(b"quit\n")
        cluster.start_gateway(0)
        time.sleep(5)
        cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("read -P 0xbb 0 64k")
        result = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
        return result.returncode == 0, f"unforced deletion: returncode={result.returncode} {result.stderr.strip()}"


run_test(test_deletion)
