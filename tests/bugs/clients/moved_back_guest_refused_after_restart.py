#!/usr/bin/env python3
"""A guest moves back to a gateway that had been paused during a failover. It must survive that gateway's next restart.

The volume stays open on that gateway throughout: the old guest is stopped directly after the new one has started.
--control: it is stopped before.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_guest():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        stale_guest = cluster.start_qemu(0, "quickstart")
        stale_guest.check_command("write -P 1 0 64k")
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        cluster.attach_guest(1)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        cluster.gateways[0].send_signal(signal.SIGCONT)
        guest.process.communicate(b"quit\n")
        if IS_CONTROL:
            stale_guest.kill_process()
        time.sleep(2)
        cluster.attach_guest(0)
        guest = cluster.start_qemu(0, "quickstart")
        stale_guest.kill_process()
        guest.check_command("write -P 0xcc 0 64k")
        time.sleep(2)
        cluster.restart_gateway(0)
        error = guest.run_command("write -P 0xdd 0 64k")
        return error is not None, f"write of the only guest after a SIGTERM restart: error={error!r}"


run_test(test_guest)
