#!/usr/bin/env python3
"""A stale guest reconnects to its restarted gateway after its replacement has written and exited.

Its writes must be refused, while a guest that moves back to that gateway can write, also after
another restart. A client of the bare name is refused.
"""

import signal

import nbd
from local_cluster import LocalCluster, run_test, try_write, SHORT_RECONNECT_SECONDS


def test_stale_guest():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        stale_guest = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        stale_guest.check_command("write -P 1 0 64k")
        cluster.stop_gateway(0, signal.SIGKILL)
        cluster.attach_guest(1)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        guest.process.communicate(b"quit\n")

        cluster.start_gateway(0)
        if stale_guest.run_command("write -P 0xaa 0 64k") is None:
            return True, "the stale guest wrote after the restart"
        cluster.attach_guest(0)
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 0xcc 64k 64k")
        cluster.restart_gateway(0, signal.SIGKILL)
        guest.check_command("write -P 0xdd 64k 64k")
        if cluster.run_stale_command(0, stale_guest, "write -P 0xaa 0 64k") is None:
            return True, "the stale guest wrote after the guest had moved back"
        guest.check_command("read -P 0xbb 0 64k")

        handle = nbd.NBD()
        handle.connect_uri(f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart")
        if try_write(handle, b"x", 0) != "EPERM":
            return True, "a TCP client was not refused"
        return False, "only the stale guest and the bare name were refused"


run_test(test_stale_guest)
