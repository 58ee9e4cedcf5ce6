#!/usr/bin/env python3
"""The filesystem of gateway-0's nbd-clients/ is full when a guest connects. The gateway is killed and restarts.

Expected (V3): a second guest on gateway-1 gets EPERM. --control: the filesystem has space.
Requires root and a mount namespace.
"""

import os
import signal
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_restart():
    with LocalCluster(quota="64MiB") as cluster:
        directory = f"{cluster.directory}/gateway-0/nbd-clients"
        cluster.stop_gateway(0)
        os.makedirs(directory, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", directory], check=True)
        try:
            cluster.start_gateway(0)
            time.sleep(1)
            if not IS_CONTROL:
                subprocess.run(
                    ["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k", "count=32"], capture_output=True
                )
            guest = cluster.start_qemu(0, "quickstart")
            guest.check_command("write -P 1 0 4k")
            cluster.restart_gateway(0, signal.SIGKILL)
            time.sleep(6)
            error = cluster.start_qemu(1, "quickstart").run_command("write -P 0xee 0 4k")
            return (
                error is None,
                f"the second guest's write: {error or 'applied'}; the first's: {guest.run_command('write 0 4k')}",
            )
        finally:
            subprocess.run(["umount", "--lazy", directory])


run_test(test_restart)
