#!/usr/bin/env python3
"""A gateway restarts while its guest's QEMU has closed its socket and waits to reconnect. SIGSTOP extends that delay.

A second guest on another gateway must get EPERM.
"""

import contextlib
import os
import signal
from pathlib import Path

from local_cluster import LocalCluster, run_test, wait_until


def list_sockets(process):
    targets = set()
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    return {target for target in targets if target.startswith("socket:")}


def test_restart():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        sockets = list_sockets(guest.process)
        cluster.stop_gateway(0)
        guest.process.stdin.write(b"read 0 4k\n")
        wait_until(lambda: sockets - list_sockets(guest.process))
        guest.process.send_signal(signal.SIGSTOP)
        cluster.start_gateway(0)
        error = cluster.start_bare_qemu(1, "quickstart").run_command("write -P 0xee 0 4k")
        return error is None, f"the second guest's write: {error or 'applied'}"


run_test(test_restart)
