#!/usr/bin/env python3
"""A TCP guest has written and is idle while gateway-0 restarts. Its transfer to gateway-1 is permitted. A second guest
then writes on gateway-2, which has no permission.

Expected (V3, V12): EPERM. --control: no transfer. --open: the destination has the volume open.
--withdraw: it has closed the volume again, and the permission is withdrawn.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import TcpQemuIo


def test_second_guest():
    with LocalCluster(gateway_count=3, quota="64MiB") as cluster:
        cluster.attach_guest(0)
        guest = TcpQemuIo(cluster, 0, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        cluster.restart_gateway(0)
        time.sleep(6)
        if not IS_CONTROL:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        if "--open" in sys.argv or "--withdraw" in sys.argv:
            destination = TcpQemuIo(cluster, 1, "quickstart")
        if "--withdraw" in sys.argv:
            destination.process.communicate(b"quit\n")
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0", "--from", "gateway-0")
        error = cluster.start_bare_qemu(2, "quickstart").run_command("write -P 0xee 0 4k")
        guest_error = guest.run_command("write -P 1 64k 4k")
        return not error, f"the second guest's write: {error or 'applied'}; the first one's: {guest_error or 'applied'}"


run_test(test_second_guest)
