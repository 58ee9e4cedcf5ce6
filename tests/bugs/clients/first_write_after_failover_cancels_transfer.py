#!/usr/bin/env python3
"""gateway-0 and its guest are killed, and the replacement starts on gateway-2. Its migration to gateway-1 is permitted
before its first write.

Expected (V12): the destination's first write takes over. --control: the first write precedes the command.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_migration():
    with LocalCluster(gateway_count=3, quota="64MiB") as cluster:
        cluster.attach_guest(0)
        old_guest = cluster.start_qemu(0, "quickstart")
        old_guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(0, signal.SIGKILL)
        old_guest.kill_process()
        time.sleep(6)
        cluster.attach_guest(2)
        source = cluster.start_qemu(2, "quickstart")
        source.check_command("write -P 1 0 4k" if IS_CONTROL else "read -P 1 0 4k")
        arguments = ["volume", "transfer", "quickstart", "--to", "gateway-1", "--from", "gateway-2"]
        if (transfer := cluster.run_qblock(*arguments, check=False)).returncode:
            return True, f"the transfer: {transfer.stderr.strip()}"
        destination = cluster.start_qemu(1, "quickstart")
        source.check_command("write -P 2 0 4k")
        error = destination.run_command("write -P 3 0 4k")
        return bool(error), f"the destination's write: {error or 'applied'}"


run_test(test_migration)
