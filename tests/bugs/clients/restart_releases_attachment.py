#!/usr/bin/env python3
"""After a SIGTERM restart of the writing gateway, a stale guest on another gateway takes the volume.

gateway-0 is paused, and its guest is started on gateway-1. gateway-0 resumes, and its stale guest
gets EPERM, as promised. gateway-1 is then restarted, and its guest reconnects and reads: that
gateway is alive and has the volume open. The stale guest repeats its write.

--control restarts gateway-1 with SIGKILL instead of SIGTERM.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_restart():
    with LocalCluster() as cluster:
        stale_guest = cluster.start_qemu(0, "quickstart")
        stale_guest.check_command("write -P 1 0 64k")
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        cluster.gateways[0].send_signal(signal.SIGCONT)
        time.sleep(2)
        if stale_guest.run_command("write -P 0xaa 0 64k") is None:
            return True, "the stale guest wrote before the restart"

        cluster.restart_gateway(1, signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        guest.check_command("read -P 0xbb 0 64k")
        print("after the reconnection:", cluster.describe_volume("quickstart"))
        stale_error = stale_guest.run_command("write -P 0xaa 0 64k")
        read_error = guest.run_command("read -P 0xbb 0 64k")
        write_error = guest.run_command("write -P 0xcc 64k 64k")
        is_bug = stale_error is None or bool(read_error or write_error)
        return (
            is_bug,
            f"stale write: {stale_error or 'succeeded'}; current guest's read: {read_error or 'correct'}; its write: {write_error or 'succeeded'}",
        )


run_test(test_restart)
