#!/usr/bin/env python3
"""A guest writes through gateway-0, and a reader opens its volume on gateway-1. All controllers are paused, and a new
connection writes through gateway-0.

Expected (C9): that write is acknowledged without the controllers. --control: no reader.
"""

import select
import signal

from local_cluster import IS_CONTROL, LocalCluster, run_test

CONTROLLER_NAMES = [f"controller-{index}" for index in range(3)]
TIMEOUT_SECONDS = 8


def test_write():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        cluster.start_qemu(0, "quickstart").check_command("write -P 1 0 4k")
        if not IS_CONTROL:
            cluster.start_bare_qemu(1, "quickstart").check_command("read -P 1 0 4k")
        guest = cluster.start_qemu(0, "quickstart")
        for name in CONTROLLER_NAMES:
            cluster.send_signal(name, signal.SIGSTOP)
        guest.process.stdin.write(b"write -P 2 0 4k\n")
        is_answered = bool(select.select([guest.process.stdout], [], [], TIMEOUT_SECONDS)[0])
        for name in CONTROLLER_NAMES:
            cluster.send_signal(name, signal.SIGCONT)
        output = guest.read_output(90).splitlines()[0]
        return not is_answered or "wrote 4096" not in output, f"{is_answered=} without the controllers; {output=}"


run_test(test_write)
