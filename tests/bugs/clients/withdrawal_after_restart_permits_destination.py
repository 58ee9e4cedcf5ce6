#!/usr/bin/env python3
"""The source's gateway is restarted with SIGTERM during the migration of an idle guest. The operator withdraws the
permission with `--to gateway-0`. The destination's process then writes, and so does the guest on the source.

Expected (V12, V3): the destination gets EPERM. --control: no restart.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_withdrawal():
    with LocalCluster(quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 0xbb 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        time.sleep(6)
        print(cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0").stdout.strip())
        error = destination.run_command("write -P 0xee 0 4k")
        source_error = source.run_command("write -P 1 64k 4k")
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        return value != 0xBB, (
            f"value={value:#x}, expected 0xbb; the destination's write: {error or 'applied'}; "
            f"the source's write: {source_error or 'applied'}"
        )


run_test(test_withdrawal)
