#!/usr/bin/env python3
"""A migration's source attaches while the nodes are down and the destination's gateway is partitioned.

The destination's first write arrives before they return, and must wait and succeed. Requires root.
"""

import select
import signal

from local_cluster import LocalCluster, enter_network_namespace, run_test, wait_until

NODES = [f"node-{index}" for index in range(3)]


def test_migration():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        destination = cluster.start_qemu(1, "quickstart")
        cluster.partition_gateway(1)
        # This change ends the running poll, whose reply still arrives.
        cluster.run_qblock("volume", "create", "other", "--size", "8M")
        for name in NODES:
            cluster.send_signal(name, signal.SIGKILL)
        source.process.stdin.write(b"write -P 1 0 4k\n")
        wait_until(lambda: cluster.get_volume_info("quickstart")["holder"])
        source.kill_process()
        destination.process.stdin.write(b"write -P 2 0 4k\n")
        # The gateway awaits the members' entries for 2 s.
        select.select([destination.process.stdout], [], [], 3)
        for name in NODES:
            cluster.run_qblock("cluster", "start-process", name)
        cluster.remove_partitions()
        output = destination.read_output(90).splitlines()[0]
        error = destination.run_command("write -P 2 0 4k")
        return "failed" in output, f"the first write: {output}; the second has {error=}"


enter_network_namespace()
run_test(test_migration)
