#!/usr/bin/env python3
"""A guest migrates from gateway-0 to gateway-1 while another reader stays on gateway-0. Before its first write there,
its transfer to gateway-2 is permitted.

The running guest's write must succeed. --control: no second transfer. --back: that transfer is to gateway-0.
--restart: gateway-0 restarts before it.
"""

import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_transfer():
    with LocalCluster(gateway_count=3) as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        reader = cluster.start_bare_qemu(0, "quickstart")
        reader.check_command("read 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        if "--restart" in sys.argv:
            cluster.restart_gateway(0)
            reader.check_command("read 0 4k")
        if not IS_CONTROL:
            gateway_name = "gateway-0" if "--back" in sys.argv else "gateway-2"
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", gateway_name, "--from", "gateway-1")
        error = guest.run_command("write -P 2 0 64k")
        return error is not None, f"the running guest's write: {error or 'applied'}"


run_test(test_transfer)
