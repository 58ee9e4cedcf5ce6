#!/usr/bin/env python3
"""Under 0.1.0 (QBLOCK_PREVIOUS), gateway-1 is killed, its guest is replaced on gateway-0, and it starts again.
The cluster is upgraded while both guests are idle. The stale one writes 10 s later.

Expected (V3, B1): that write is refused. --control: the replacement reads first. --stop: it writes and stops first.
"""

import os
import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until

PROCESS_NAMES = [f"{role}-{index}" for role in ("controller", "node") for index in range(3)]
BINARY = os.environ["QBLOCK"]
os.environ["QBLOCK"] = os.environ["QBLOCK_PREVIOUS"]


def test_upgrade():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(1, "quickstart")
        stale_guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(1, signal.SIGKILL)
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 2 0 4k")
        cluster.start_gateway(1)
        process_ids = [cluster.get_process_id(name) for name in PROCESS_NAMES]
        for index in (0, 1):
            cluster.stop_gateway(index)
        for name in PROCESS_NAMES:
            cluster.send_signal(name, signal.SIGTERM)
        wait_until(lambda: not any(map(cluster.is_cluster_process, process_ids)))
        os.environ["QBLOCK"] = BINARY
        for name in PROCESS_NAMES:
            cluster.run_qblock("cluster", "start-process", name)
        for index in (0, 1):
            cluster.start_gateway(index)
        time.sleep(10)
        if IS_CONTROL:
            guest.check_command("read -P 2 0 4k")
        if "--stop" in sys.argv:
            guest.check_command("write -P 2 0 4k")
            guest.process.communicate(b"quit\n")
        error = stale_guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        guest_error = None if "--stop" in sys.argv else guest.run_command("write -P 3 0 4k")
        return value != 2 or guest_error is not None, (
            f"{value=:#x}, expected 0x2; the stale guest's write: {error or 'applied'}; "
            f"the replacement's next write: {guest_error}"
        )


run_test(test_upgrade)
