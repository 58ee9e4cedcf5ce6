#!/usr/bin/env python3
"""While the controllers are paused, a guest moves from gateway-0 to gateway-1 and hangs. Its replacement writes on
gateway-0, which is then killed. The controllers and the stale guest resume.

Expected (B1): the stale guest's write is refused. --control: the guest moves before the pause.
"""

import select
import signal

from local_cluster import IS_CONTROL, LocalCluster, run_test


def send_to_controllers(cluster, signal_number):
    for index in range(3):
        cluster.send_signal(f"controller-{index}", signal_number)


def test_failover():
    with LocalCluster(quota="64MiB") as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        if not IS_CONTROL:
            send_to_controllers(cluster, signal.SIGSTOP)
        stale_guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        send_to_controllers(cluster, signal.SIGSTOP)
        guest = cluster.start_qemu(0, "quickstart")
        guest.process.stdin.write(b"write -P 0xbb 0 4k\n")
        if not select.select([guest.process.stdout], [], [], 10)[0] or "failed" in guest.read_output(60):
            return False, "the replacement's write was not acknowledged"
        cluster.stop_gateway(0, signal.SIGKILL)
        send_to_controllers(cluster, signal.SIGCONT)
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"{value=:#x}, expected 0xbb; the stale guest's write: {error or 'applied'}"


run_test(test_failover)
