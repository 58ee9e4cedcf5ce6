#!/usr/bin/env python3
"""B1, V12: a migrated guest must not overwrite the data of its replacement, if that starts on a gateway with an older reader.

The source's gateway dies at the end of the migration, before the destination has written. The guest is started
again on gateway-2. A reader that has opened beside a writer makes gateway-2 refuse it, so the migrated guest continues.
--control omits the reader on gateway-2.
--unwritten: the guest has only read, so that the reader can also be the source. --restart: gateway-2 restarts before the write.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_failover_after_migration():
    with LocalCluster(gateway_count=3) as cluster:
        cluster.run_qblock("volume", "create", "v", "--size", "1M")
        source = cluster.start_qemu(0, "v")
        source.check_command("read 0 4k" if "--unwritten" in sys.argv else "write -P 1 0 4k")
        reader = None if IS_CONTROL else cluster.start_qemu(2, "v")
        cluster.run_qblock("volume", "transfer", "v", "--to", "gateway-1", "--from", "gateway-0")
        destination = cluster.start_qemu(1, "v")
        destination.check_command(f"read -P {int('--unwritten' not in sys.argv)} 0 4k")
        cluster.stop_gateway(0, signal.SIGKILL)
        source.kill_process()
        replacement = cluster.start_qemu(2, "v")
        if "--restart" in sys.argv:
            cluster.restart_gateway(2)
        replacement_error = replacement.run_command("write -P 2 0 4k")
        expects_refusal = not IS_CONTROL and "--unwritten" not in sys.argv
        for client in filter(None, [replacement, reader]):
            client.process.communicate(b"quit\n")
        time.sleep(1)
        error = destination.run_command("write -P 3 0 4k")
        value = cluster.open_export(2, "v").pread(1, 0)[0]
        is_bug = (replacement_error is not None, value) != (expects_refusal, 3 if expects_refusal else 2)
        return is_bug, f"{replacement_error=}; the old guest's write: {error=}; {value=}"


run_test(test_failover_after_migration)
