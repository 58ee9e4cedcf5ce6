#!/usr/bin/env python3
"""A guest is idle since the upgrade from QBLOCK_PREVIOUS. Its migration fails, and the transfer is withdrawn. A second guest
then writes on another gateway.

Expected (V3): that write is refused, and the first guest's succeeds. --control: no transfer.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until
from previous_release import upgrade_cluster


def test_withdrawal():
    with LocalCluster(quota="64MiB") as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        upgrade_cluster(cluster)
        # The new leader counts the ended session as absent only after its timeout.
        time.sleep(6)
        if not IS_CONTROL:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
            cluster.start_qemu(1, "quickstart").process.communicate(b"quit\n")
            wait_until(lambda: "gateway-1" not in cluster.get_volume_info("quickstart")["open_on"])
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        second_error = cluster.start_qemu(1, "quickstart").run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        error = guest.run_command("write -P 2 0 4k")
        return value != 1 or error is not None, (
            f"{value=:#x}, expected 0x1; the second guest's write: {second_error or 'applied'}; "
            f"the first guest's: {error or 'applied'}"
        )


run_test(test_withdrawal)
