#!/usr/bin/env python3
"""The cluster is upgraded from QBLOCK_PREVIOUS under an idle guest, which then migrates. The transfer is refused until
`volume unlock`. The guest writes on the source before and during the migration.

Expected (V12): the migrated guest's write succeeds. --control: the guest reads before the transfer.
--replace: it migrates without a request, and a process that started before the upgrade replaces it on the source.
Expected (V3): the migrated guest's write is then refused.
"""

import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test
from previous_release import upgrade_cluster


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        upgrade_cluster(cluster)
        if IS_CONTROL:
            source.check_command("read -P 1 0 4k")
        transfer = cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1", check=False)
        assert "volume unlock" in transfer.stderr, transfer
        cluster.run_qblock("volume", "unlock", "--all")
        if not IS_CONTROL and "--replace" not in sys.argv:
            source.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        if "--replace" in sys.argv:
            source.kill_process()
            replacement = cluster.open_export(0, "quickstart")
            replacement.pwrite(b"\2" * 4096, 0)
            replacement.shutdown()
            error = destination.run_command("write -P 0xee 0 4k")
            value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
            return value != 2, f"{value=:#x}, expected 0x2; the stale guest's write: {error or 'applied'}"
        source.check_command("write -P 2 0 4k")
        source.process.communicate(b"quit\n")
        error = destination.run_command("write -P 3 0 4k")
        return error is not None, f"the migrated guest's write: {error or 'applied'}"


run_test(test_migration)
