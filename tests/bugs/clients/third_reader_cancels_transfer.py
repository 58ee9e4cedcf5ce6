#!/usr/bin/env python3
"""V12: a reader on a third gateway must not cancel the transfer of a guest that first writes during its migration. No fault.

With --restart, the source's gateway also restarts during the migration.
With --withdrawal, a transfer to the reader's gateway must not count as a withdrawal. --control omits the reader.
"""

import sys

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until


def test_migration_beside_reader():
    with LocalCluster(gateway_count=3) as cluster:
        cluster.run_qblock("volume", "create", "v", "--size", "1M")
        if not IS_CONTROL:
            cluster.start_qemu(2, "v").check_command("read 0 4k")
        cluster.attach_guest(0, "v")
        source = cluster.start_qemu(0, "v")
        cluster.run_qblock("volume", "transfer", "v", "--to", "gateway-1", "--from", "gateway-0")
        destination = cluster.start_qemu(1, "v")
        if "--withdrawal" in sys.argv:
            source.process.communicate(b"quit\n")
            wait_until(lambda: "gateway-0" not in cluster.get_volume_info("v")["open_on"])
            output = cluster.run_qblock("volume", "transfer", "v", "--to", "gateway-2", "--from", "gateway-1").stdout.strip()
            return "takes over" not in output, f"transfer from gateway-1 to gateway-2: output={output!r}"
        source.check_command("write -P 1 0 4k")
        if "--restart" in sys.argv:
            cluster.restart_gateway(0)
            source.check_command("write -P 1 0 4k")
            source.process.communicate(b"quit\n")
        errors = [destination.run_command("write -P 2 0 4k") for _ in range(2)]
        return any(errors), f"the destination's writes: errors={errors}"


run_test(test_migration_beside_reader)
