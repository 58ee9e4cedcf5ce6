#!/usr/bin/env python3
"""The holder of a multi-attach volume is killed, and its guest's write waits. Another gateway fences it and writes.

With --id, its ID is revoked, and the waiting write must fail, like one that waits in the fenced gateway.
By bare name, QEMU's resend is a later write: it must be acknowledged, and both gateways must read it.
--control: the holder is paused instead of killed.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, HAS_ID


def test_fence():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "shared", "--size", "8M", "--multi-attach")
        cluster.attach_guest(0, "shared")
        guest = cluster.start_qemu(0, "shared")
        guest.check_command("write -P 1 0 4k")
        cluster.gateways[0].send_signal(signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
        time.sleep(0.5)
        guest.process.stdin.write(b"write -P 0xaa 0 4k\n")
        if HAS_ID:
            cluster.run_qblock("volume", "detach", "shared", "--gateway", "gateway-0", "--force")
        cluster.attach_guest(1, "shared")
        cluster.start_qemu(1, "shared").check_command("write -P 0xbb 0 4k")
        if IS_CONTROL:
            cluster.gateways[0].send_signal(signal.SIGCONT)
        else:
            cluster.start_gateway(0)
        output = cluster.read_reply_or_refusal(0, guest)
        values = [cluster.open_export(index, "shared").pread(1, 0)[0] for index in (1, 0)]
        is_applied = not (HAS_ID or IS_CONTROL)
        expected = [0xAA if is_applied else 0xBB] * 2
        is_wrong = values != expected or output.startswith("wrote") != is_applied
        return is_wrong, f"{values=}, {expected=}; the waiting write: {output!r}"


run_test(test_fence)
