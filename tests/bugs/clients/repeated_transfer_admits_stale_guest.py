#!/usr/bin/env python3
"""A migration to gateway-1 is running when gateway-0, its source, is killed. A replacement starts on gateway-2. The
migration's `volume transfer` is repeated before the replacement's first write. The migrated guest then writes.

Expected (B1, V3): at most one of the two guests writes. --control: the command is not repeated.
--once: the command runs only after the failure, with the destination already open.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_failover():
    with LocalCluster(gateway_count=3, quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        if "--once" not in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        cluster.stop_gateway(0, signal.SIGKILL)
        source.kill_process()
        time.sleep(6)
        replacement = cluster.start_qemu(2, "quickstart")
        if not IS_CONTROL:
            cluster.transfer_volume("quickstart", "gateway-1", "gateway-0")
        errors = [replacement.run_command("write -P 5 0 4k"), destination.run_command("write -P 0xee 0 4k")]
        value = cluster.open_export(2, "quickstart").pread(1, 0)[0]
        return not any(errors), f"{value=:#x}; the writes of the replacement and the stale guest: {errors=}"


run_test(test_failover)
