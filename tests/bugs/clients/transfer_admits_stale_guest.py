#!/usr/bin/env python3
"""After a failover, `volume transfer` to the restarted gateway must not admit its stale guest.

--withdraw: the permission is withdrawn before the stale guest writes. --control: no transfer.
"""

import signal
import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS, HAS_ID


def test_stale_guest():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        stale_guest = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        stale_guest.check_command("write -P 1 0 64k")
        cluster.stop_gateway(0, signal.SIGKILL)
        cluster.attach_guest(1)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        cluster.start_gateway(0)
        assert stale_guest.run_command("write -P 0xaa 0 64k"), "the stale guest wrote before the transfer"
        if not IS_CONTROL:
            transfer = cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0", check=HAS_ID)
            assert HAS_ID or "volume unlock" in transfer.stderr, transfer
        if "--withdraw" in sys.argv:
            cluster.transfer_volume("quickstart", "gateway-1", "gateway-1")
            guest.process.communicate(b"quit\n")
        error = cluster.run_stale_command(0, stale_guest, "write -P 0xaa 0 64k")
        live_error = None if "--withdraw" in sys.argv else guest.run_command("write -P 0xcc 64k 64k")
        content = cluster.open_export(1, "quickstart").pread(1, 0)
        return content != b"\xbb", f"stale write error={error!r}, live guest error={live_error!r}, content={content.hex()} (acknowledged: bb)"


run_test(test_stale_guest)
