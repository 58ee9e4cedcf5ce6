#!/usr/bin/env python3
"""An idle guest's gateway restarts, and the guest migrates. The destination's gateway fails before the first write.

The guest is started again on the source. When the destination's gateway returns, the old guest's write must be refused.
--control: the source's gateway does not restart before the migration.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_failover():
    with LocalCluster() as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        source.check_command("read -P 1 0 64k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        stale_guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        stale_guest.check_command("read -P 1 0 64k")

        cluster.stop_gateway(1, signal.SIGKILL)
        stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        time.sleep(6)
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        cluster.start_gateway(1)
        output = stale_guest.read_output(60).splitlines()[0]
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        error = guest.run_command("write -P 0xcc 64k 64k")
        return value != 0xBB, (
            f"the running guest's acknowledged 0xbb reads as {value:#x}; the old guest's write: {output!r}; "
            f"the running guest's next write: {error}"
        )


run_test(test_failover)
