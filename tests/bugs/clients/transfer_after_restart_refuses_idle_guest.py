#!/usr/bin/env python3
"""A guest with an ID migrates from gateway-0 to gateway-1, which restarts before the guest's first write there.
The operator then runs `volume transfer --to gateway-2`, and adds --from only if the command asks for it.

The running guest's write must succeed. --back: that transfer is to gateway-0. --control: no restart.
"""

import sys

from local_cluster import IS_CONTROL, SHORT_RECONNECT_SECONDS, LocalCluster, run_test


def test_transfer():
    with LocalCluster(gateway_count=3, quota="64MiB") as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart", SHORT_RECONNECT_SECONDS)
        source.process.communicate(b"quit\n")
        if not IS_CONTROL:
            cluster.restart_gateway(1)
        command = ["volume", "transfer", "quickstart", "--to", "gateway-0" if "--back" in sys.argv else "gateway-2"]
        if "--from" in cluster.run_qblock(*command, check=False).stderr:
            cluster.run_qblock(*command, "--from", "gateway-1")
        error = guest.run_command("write -P 2 0 64k")
        return error is not None, f"the running guest's write: {error or 'applied'}"


run_test(test_transfer)
