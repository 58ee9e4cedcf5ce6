#!/usr/bin/env python3
"""A writing guest's gateway is paused. Its replacement on another gateway fences it and reads. The old gateway resumes.

docs/recover.md says that the old guest cannot write. --control: the replacement writes before the old gateway resumes.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS


def test_failover():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        stale_guest = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        stale_guest.check_command("write -P 1 0 64k")
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        time.sleep(6)
        cluster.attach_guest(1)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 1 0 64k" if IS_CONTROL else "read -P 1 0 64k")
        cluster.gateways[0].send_signal(signal.SIGCONT)
        time.sleep(2)
        stale_error, replacement_error = (client.run_command("write 0 4k") for client in (stale_guest, guest))
        return stale_error is None or replacement_error is not None, f"{stale_error=}, {replacement_error=}"


run_test(test_failover)
