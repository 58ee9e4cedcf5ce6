#!/usr/bin/env python3
"""A gateway restarts under an idle TCP guest. `qemu-img info` inspects the volume from the guest's address, and the gateway
restarts again. The volume is deleted with --force and created again, and a new guest writes on gateway-1.

Expected (N5, B3): the old guest's read fails.
"""

import subprocess

from local_cluster import LocalCluster, run_test, SHORT_RECONNECT_SECONDS
from tcp_guest import TcpQemuIo


def test_replacement():
    with LocalCluster(quota="64MiB") as cluster:
        old_guest = TcpQemuIo(cluster, 0, "quickstart", SHORT_RECONNECT_SECONDS)
        old_guest.check_command("write -P 1 0 4k")
        cluster.restart_gateway(0)
        uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
        subprocess.run(["qemu-img", "info", uri], capture_output=True, check=True)
        cluster.restart_gateway(0)
        cluster.run_qblock("volume", "delete", "quickstart", "--force", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        cluster.start_qemu(1, "quickstart").check_command("write -P 0xbb 0 4k")
        error = old_guest.run_command("read 0 4k")
        return error is None, f"the deleted volume's guest: {error or 'read the new volume'}"


run_test(test_replacement)
