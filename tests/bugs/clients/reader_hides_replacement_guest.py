#!/usr/bin/env python3
"""A reader (a backup or inspection tool) has the volume open on gateway-0. The guest migrates to gateway-1 and hangs
before its first write. A replacement starts on gateway-0, writes and stops. The hung guest then continues.

Expected (docs/fleet.md: the permission "ends when a guest that was started after the command writes elsewhere"): EPERM.
--control: no reader. --running: the replacement keeps running.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_replacement():
    with LocalCluster(quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        _reader = None if IS_CONTROL else cluster.open_export(0, "quickstart")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        migrated = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        migrated.check_command("read -P 1 0 4k")
        migrated.process.send_signal(signal.SIGSTOP)
        time.sleep(6)
        replacement = cluster.start_qemu(0, "quickstart")
        replacement.check_command("write -P 0xbb 0 4k")
        if "--running" not in sys.argv:
            replacement.process.communicate(b"quit\n")
        migrated.process.send_signal(signal.SIGCONT)
        error = migrated.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"value={value:#x}, expected 0xbb; the stale guest's write: {error or 'applied'}"


run_test(test_replacement)
