#!/usr/bin/env python3
"""A transfer is permitted, and the source's gateway is killed under the guest, whose next write waits. The gateway
starts again while QEMU's reconnection backs off. The guest is replaced on the destination, writes and stops.

The stale guest's write must not overwrite that data. --control: no transfer. --late-transfer: the transfer
follows the restart. --reader: another client reads through the restarted gateway before the failover.
--tcp: the guest uses TCP. --tcp-reader: like --reader, over TCP from the guest's address.
--transfer-back: the replacement keeps running, and its transfer to gateway-0 is permitted before the stale guest reconnects.
"""

import signal
import sys
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, run_test, try_write
from tcp_guest import start_guest


def test_failover():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        guest = start_guest(cluster, 0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        if not IS_CONTROL and "--late-transfer" not in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        cluster.stop_gateway(0, signal.SIGKILL)
        guest.process.stdin.write(b"write -P 0xee 0 4k\n")
        time.sleep(4)
        # SIGSTOP extends QEMU's backoff until after the failover, also on a loaded machine.
        guest.process.send_signal(signal.SIGSTOP)
        cluster.start_gateway(0)
        if "--reader" in sys.argv:
            reader = cluster.open_export(0, "quickstart")
            reader.pread(1, 0)
        if "--tcp-reader" in sys.argv:
            reader = nbd.NBD()
            reader.connect_uri(f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart")
            reader.pread(1, 0)
        time.sleep(3)
        if not IS_CONTROL and "--late-transfer" in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        cluster.attach_guest(1)
        replacement = cluster.open_export(1, cluster.get_export_name("quickstart"))
        if replacement.pread(1, 0) != b"\1":
            raise RuntimeError("the guest reconnected before the failover")
        # A bare-name reader shares the writer's claim, which then has a responsive connection (W3).
        if error := try_write(replacement, b"\2" * 4096, 0):
            return True, f"the replacement's write has {error=}"
        if "--transfer-back" in sys.argv:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0")
        else:
            replacement.shutdown()
        guest.process.send_signal(signal.SIGCONT)
        output = cluster.read_reply_or_refusal(0, guest)
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 2, f"the stale guest printed {output!r}; value={value:#x}, expected 0x2"


run_test(test_failover)
