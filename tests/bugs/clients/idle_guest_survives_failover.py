#!/usr/bin/env python3
"""A gateway restarts under an idle guest, and another client writes one block through it (--unlock: the guest
reconnects for a read, and the operator runs `volume unlock`). The gateway is later paused, and the guest is replaced
elsewhere.

The stale guest must not overwrite its replacement's data. --delete: `volume delete --force` and `volume create`
instead of the failover. --control: no other client and no unlock.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS, try_write


def test_failover():
    with LocalCluster() as cluster:
        cluster.attach_guest(0)
        guest = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        guest.check_command("write -P 1 0 4k")
        cluster.restart_gateway(0)
        time.sleep(5)
        if not IS_CONTROL and "--unlock" in sys.argv:
            guest.check_command("read -P 1 0 4k")
            cluster.run_qblock("volume", "unlock", "quickstart")
        elif not IS_CONTROL:
            client = cluster.open_export(0, "quickstart")
            try_write(client, b"\1" * 4096, 1 << 20)
            client.shutdown()
        if "--delete" in sys.argv:
            cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
            cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        else:
            cluster.gateways[0].send_signal(signal.SIGSTOP)
            time.sleep(5)
        cluster.attach_guest(1)
        replacement = cluster.open_export(1, cluster.get_export_name("quickstart"))
        replacement.pwrite(b"\2" * 4096, 0)
        replacement.shutdown()
        cluster.gateways[0].send_signal(signal.SIGCONT)
        time.sleep(3)
        error = guest.run_command("write -P 0xee 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 2, f"the stale guest's write gave error={error}; value={value:#x}, expected 0x2"


run_test(test_failover)
