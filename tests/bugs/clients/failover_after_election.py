#!/usr/bin/env python3
"""A guest migrates, and its new gateway fails before its first write there. The guest is started on a third
gateway, whose first write follows a leader election by less than 4 s.

When the failed gateway returns, the stale guest's write must be refused. --control: no election.
--without-migration: the guest has booted on the failed gateway and only read, and its replacement stops.
--pause: no election; the gateway is paused, and the failover follows within 4 s.
"""

import json
import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_failover():
    has_migration, is_paused = "--without-migration" not in sys.argv, "--pause" in sys.argv
    with LocalCluster(gateway_count=3) as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        if has_migration:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        stale_guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        stale_guest.check_command("read -P 1 0 64k")

        cluster.gateways[1].send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
        if not is_paused:
            cluster.gateways[1].wait()
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        time.sleep(1 if is_paused and not IS_CONTROL else 6)
        if not IS_CONTROL and not is_paused:
            controllers = json.loads(cluster.run_qblock("controller", "list", "--json").stdout)
            cluster.send_signal(next(item["name"] for item in controllers if item["is_leader"]), signal.SIGKILL)
        guest = cluster.start_qemu(2, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        if not has_migration:
            guest.process.communicate(b"quit\n")

        time.sleep(5)
        if is_paused:
            cluster.gateways[1].send_signal(signal.SIGCONT)
            time.sleep(2)
            stale_guest.process.stdin.write(b"write -P 0xaa 0 64k\n")
        else:
            cluster.start_gateway(1)
        output = stale_guest.read_output(60).splitlines()[0]
        value = cluster.open_export(0, "quickstart").pread(1, 0)[0]
        error = guest.run_command("write -P 0xcc 64k 64k") if has_migration else None
        return value != 0xBB, (
            f"the replacement's acknowledged 0xbb reads as {value:#x}; the stale guest's write: {output!r}; "
            f"the replacement's next write: {error}"
        )


run_test(test_failover)
