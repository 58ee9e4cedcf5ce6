#!/usr/bin/env python3
"""A gateway restarts with SIGTERM under an idle guest, which migrates, writes and stops. Nothing fails or is forced.

The volume is deleted and created again. A new guest on the first gateway must be able to write. --control: no restart.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_test, HAS_ID, wait_until


def test_new_guest():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        source.check_command("read -P 1 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        guest.check_command("write -P 2 0 64k")
        guest.process.communicate(b"quit\n")
        if HAS_ID:
            wait_until(lambda: cluster.run_qblock("volume", "detach", "quickstart", check=False).returncode == 0)
        cluster.run_qblock("volume", "delete", "quickstart", "--yes")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        cluster.attach_guest(0)
        error = cluster.start_qemu(0, "quickstart").run_command("write -P 3 0 64k")
        return bool(error), f"the new guest's write has {error=}; {cluster.describe_volume('quickstart')}"


run_test(test_new_guest)
