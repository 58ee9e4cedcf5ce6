#!/usr/bin/env python3
"""A gateway restarts, and its guest reconnects and reads. After `volume unlock`, a second guest must still get EPERM.

--control: no unlock.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_unlock():
    with LocalCluster() as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        cluster.restart_gateway(0)
        guest.check_command("read -P 1 0 64k")
        if not IS_CONTROL:
            cluster.run_qblock("volume", "unlock", "quickstart")
        error = cluster.start_qemu(1, "quickstart").run_command("write -P 2 0 64k")
        return error is None, f"the second guest has {error=}; the first reads: {guest.run_command('read -P 1 0 64k')}"


run_test(test_unlock)
