#!/usr/bin/env python3
"""A gateway restarts under a guest, which then only reads and migrates. `volume detach --force` must stop that guest.

--control: no restart.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_detach():
    with LocalCluster() as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        source.check_command("read -P 1 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        guest.check_command("read -P 1 0 64k")
        output = cluster.run_qblock("volume", "detach", "quickstart", "--force").stdout.strip()
        guest.check_command("read -P 1 0 64k")
        error = guest.run_command("write -P 0xaa 0 64k")
        return error is None, f"after {output!r}, the write of the guest on gateway-1 has error={error}"


run_test(test_detach)
