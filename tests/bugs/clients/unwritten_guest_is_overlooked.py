#!/usr/bin/env python3
"""Commands must account for a guest that has only read.

detach:   it replaces a writer that is locked and still connected. A forced detach must stop it.
transfer: it has migrated and stopped. The permission must not admit a second guest later.
"""

import time

from local_cluster import LocalCluster, run_test, wait_until


def test_guests():
    with LocalCluster() as cluster:
        violations = []
        cluster.start_qemu(1, "quickstart").check_command("write 0 4k")
        cluster.run_qblock("volume", "detach", "quickstart", "--force")
        guest = cluster.start_qemu(0, "quickstart")
        cluster.run_qblock("volume", "detach", "quickstart", "--force")
        # A write is refused anyway until its gateway has learned of the detach.
        time.sleep(2)
        guest.check_command("read 0 4k")
        if guest.run_command("write 0 4k") is None:
            violations.append("detach: the guest wrote")

        cluster.run_qblock("volume", "create", "disk", "--size", "1M")
        source = cluster.start_qemu(0, "disk")
        cluster.run_qblock("volume", "transfer", "disk", "--to", "gateway-1")
        for guest in (source, cluster.start_qemu(1, "disk")):
            guest.process.communicate(b"quit\n")
            wait_until(lambda: "gateway-0" not in cluster.get_volume_info("disk")["open_on"])
        wait_until(lambda: not cluster.get_volume_info("disk")["open_on"])
        cluster.start_qemu(0, "disk").check_command("write 0 4k")
        if cluster.start_qemu(1, "disk").run_command("write 0 4k") is None:
            violations.append("transfer: a second guest wrote")
        return bool(violations), "; ".join(violations) or "both writes were refused"


run_test(test_guests)
