#!/usr/bin/env python3
"""B1, V12: a migrated guest must not overwrite the data of its replacement, if that starts on a gateway with an older reader.

The source's gateway dies at the end of the migration, before the destination has written. The guest is started
again on gateway-2. --control omits the reader on gateway-2.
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
        replacement.check_command("write -P 2 0 4k")
        for client in filter(None, [replacement, reader]):
            client.process.communicate(b"quit\n")
        time.sleep(1)
        error = destination.run_command("write -P 3 0 4k")
        value = cluster.open_export(2, "v").pread(1, 0)[0]
        return value != 2, f"the old guest's write: error={error!r}; value={value}, and the replacement wrote 2"


run_test(test_failover_after_migration)
