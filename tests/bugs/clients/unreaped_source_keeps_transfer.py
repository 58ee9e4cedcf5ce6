#!/usr/bin/env python3
"""B1, V3, V12: a migrated guest must not take the volume from its running replacement, and overwrite its data.

The source's gateway has restarted under the idle guest. After the migration, the source is killed, and its
parent has not yet reaped it. --control omits the restart. --tcp: the guests use TCP.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import start_guest


def test_replacement_on_source():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "v", "--size", "1M")
        source = start_guest(cluster, 0, "v")
        source.check_command("write -P 1 0 4k")
        source.check_command("flush")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        time.sleep(1)
        cluster.run_qblock("volume", "transfer", "v", "--to", "gateway-1")
        destination = start_guest(cluster, 1, "v")
        source.process.kill()
        destination.check_command("read -P 1 0 4k")
        time.sleep(2)
        replacement = start_guest(cluster, 0, "v")
        replacement.check_command("write -P 2 0 4k")
        time.sleep(1)
        error = destination.run_command("write -P 3 0 4k")
        value = cluster.open_export(0, "v").pread(1, 0)[0]
        next_error = replacement.run_command("write -P 2 4k 4k")
        return value != 2, f"the old guest's write: error={error!r}; value={value}, and the replacement wrote 2; its next write: error={next_error!r}"


run_test(test_replacement_on_source)
