#!/usr/bin/env python3
"""A guest is idle since the upgrade from QBLOCK_PREVIOUS. Its transfer is refused. A second guest
then writes on another gateway.

Expected (V3): that write is refused, and the first guest's succeeds.
"""

from local_cluster import LocalCluster, run_test
from previous_release import upgrade_cluster


def test_withdrawal():
    with LocalCluster(quota="64MiB") as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        upgrade_cluster(cluster)
        assert cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1", check=False).returncode
        second_error = cluster.start_qemu(1, "quickstart").run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        error = guest.run_command("write -P 2 0 4k")
        return value != 1 or error is not None, (
            f"{value=:#x}, expected 0x1; the second guest's write: {second_error or 'applied'}; "
            f"the first guest's: {error or 'applied'}"
        )


run_test(test_withdrawal)
