#!/usr/bin/env python3
"""A Rust client opens a volume while it reaches no controller, and is then partitioned from the nodes too.

`volume delete` without --force must be refused. --control: the client still reaches the nodes. Requires root.
--restart-nodes: the nodes restart during the partition, and lose the announcement. The deletion then succeeds, and the
client must get errors, also once a new volume has the name.
"""

import os
import signal
import sys

from local_cluster import (
    FIRST_GATEWAY_GID,
    IS_CONTROL,
    ClientShell,
    LocalCluster,
    enter_network_namespace,
    run_test,
    wait_until,
)


def test_deletion():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", "8M")
        # partition_gateway selects packets by group ID, so the client gets that of the unused index 1.
        group_id = os.getgid()
        os.setgid(FIRST_GATEWAY_GID + 1)
        client = ClientShell(cluster)
        os.setgid(group_id)
        client.check_command("open first client quickstart")
        cluster.partition_gateway(1, [f"controller-{index}" for index in range(3)])
        client.check_command("open volume client desktop")
        client.check_command("await read volume 0 4096 0")
        if not IS_CONTROL:
            cluster.partition_gateway(1)
        for name in ("node-0", "node-1", "node-2") if "--restart-nodes" in sys.argv else ():
            process_id = cluster.get_process_id(name)
            cluster.send_signal(name, signal.SIGKILL)
            wait_until(lambda: not cluster.is_cluster_process(process_id))
            wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
        # The client's connections time out in this time.
        try:
            wait_until(lambda: not cluster.run_qblock("volume", "delete", "desktop", "--yes", check=False).returncode, 70)
        except TimeoutError:
            cluster.run_qblock("volume", "unlock", "desktop")
            if not IS_CONTROL:
                cluster.run_qblock("volume", "delete", "desktop", "--yes")
            return False, "every deletion before the unlock was refused"
        if "--restart-nodes" not in sys.argv:
            return True, "the open volume was deleted without --force"
        cluster.run_qblock("volume", "create", "desktop", "--size", "8M")
        cluster.remove_partitions()
        results = [client.run_command(f"await {request} volume 0 4096 0") for request in ("read", "write")]
        return any(result.startswith("ok") for result in results), f"the deleted volume's client has {results=}"


enter_network_namespace()
run_test(test_deletion)
