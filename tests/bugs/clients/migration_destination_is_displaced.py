#!/usr/bin/env python3
"""Both gateways restart, one after the other, during a live migration. The destination must be able to write.

--pause: instead, the destination's gateway pauses for 5 s while the source restarts. --control: only the source restarts.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_migration():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        if "--pause" in sys.argv:
            cluster.gateways[1].send_signal(signal.SIGSTOP)
            time.sleep(5)
        elif not IS_CONTROL:
            cluster.restart_gateway(1)
        cluster.restart_gateway(0)
        source.check_command("write -P 2 0 64k")
        cluster.gateways[1].send_signal(signal.SIGCONT)
        time.sleep(2)
        source.process.communicate(b"quit\n")
        errors = []
        for _ in range(3):
            errors.append(destination.run_command("write -P 3 0 64k"))
            time.sleep(2)
        if "--pause" in sys.argv:
            cluster.run_qblock("volume", "unlock", "quickstart")
            errors.append(("after unlock", destination.run_command("write -P 3 0 64k")))
        return any(errors[:3]), f"destination errors={errors}; {cluster.describe_volume('quickstart')}"


run_test(test_migration)
