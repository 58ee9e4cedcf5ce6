#!/usr/bin/env python3
"""B1, V3, V12: a migrated guest must not take the volume from its running replacement, and overwrite its data.

A reader has the volume open on the source. The destination's gateway is paused before the guest's first write, the
guest is replaced on the source, and that gateway restarts before the replacement's first write.
--control omits the restart.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_restart_before_first_write():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "v", "--size", "1M")
        source = cluster.start_qemu(0, "v")
        source.check_command("write -P 1 0 4k")
        cluster.start_qemu(0, "v")
        cluster.run_qblock("volume", "transfer", "v", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "v")
        source.process.communicate(b"quit\n")
        destination.check_command("read -P 1 0 4k")
        cluster.gateways[1].send_signal(signal.SIGSTOP)
        time.sleep(5)
        replacement = cluster.start_qemu(0, "v")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
            time.sleep(1)
        replacement.check_command("write -P 2 0 4k")
        cluster.gateways[1].send_signal(signal.SIGCONT)
        time.sleep(2)
        error = destination.run_command("write -P 3 0 4k")
        value = cluster.open_export(0, "v").pread(1, 0)[0]
        next_error = replacement.run_command("write -P 2 4k 4k")
        return value != 2, f"old guest's write: error={error!r}; value={value}, expected 2; replacement's next write: error={next_error!r}"


run_test(test_restart_before_first_write)
