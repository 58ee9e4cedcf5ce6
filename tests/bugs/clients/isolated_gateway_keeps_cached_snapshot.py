#!/usr/bin/env python3
"""As group_rebuild_keeps_cached_snapshot.py, but the gateway reaches only the nodes, not the controllers.

Expected (B3, C3, C9): the rebuild is refused and names that gateway. After --force and `loss accept`, both gateways
return one content. --control: no partition.
"""

import json
import shutil
import signal
import time
from pathlib import Path

from local_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, enter_network_namespace, run_test, wait_until


class SmallCluster(LocalCluster):
    def run_qblock(self, *arguments, **options):
        extra_arguments = ["--groups", "64"] if arguments[:2] == ("cluster", "up") else []
        return super().run_qblock(*arguments, *extra_arguments, **options)


def test_cache():
    with SmallCluster(quota="64MiB") as cluster:
        writer = cluster.open_export(0, "quickstart")
        writer.pwrite(b"\x01" * 4 * MIB, 0)
        time.sleep(2)
        cluster.send_signal("node-2", signal.SIGKILL)
        writer.pwrite(b"\x02" * 4 * MIB, 0)
        cluster.run_qblock("snapshot", "create", "quickstart@golden")
        cluster.run_qblock("volume", "clone", "quickstart@golden", "desktop")
        guest = cluster.open_export(1, "desktop")

        def count_new_blocks(handle):
            return sum(handle.pread(MIB, index * MIB)[::BLOCK_BYTES].count(2) for index in range(4))

        for _ in range(4):
            assert count_new_blocks(guest) == 64
        if not IS_CONTROL:
            cluster.partition_gateway(1, [f"controller-{index}" for index in range(3)])
        for name in ["node-0", "node-1"]:
            cluster.send_signal(name, signal.SIGKILL)
            shutil.rmtree(Path(cluster.directory, name, "data"))
            Path(cluster.directory, name, "data").mkdir()
        for index in range(3):
            cluster.run_qblock("cluster", "start-process", f"node-{index}")
        wait_until(lambda: len(json.loads(cluster.run_qblock("group", "rebuild", "--json", check=False).stdout)["groups"]) == 64)
        if not IS_CONTROL:
            result = cluster.run_qblock("group", "rebuild", "--yes", check=False)
            if not result.returncode or '["gateway-1"]' not in result.stderr:
                return True, f"the rebuild does not wait for gateway-1: {result.stderr}"
        options = ["--yes"] if IS_CONTROL else ["--yes", "--force"]
        wait_until(lambda: not cluster.run_qblock("group", "rebuild", *options, check=False).returncode)
        cluster.run_qblock("loss", "accept", "quickstart", "--yes")
        time.sleep(10)
        counts = [count_new_blocks(guest), count_new_blocks(guest), count_new_blocks(cluster.open_export(0, "desktop"))]
        return counts[0] > counts[2], f"blocks with the newer version, through gateway-1 twice and then gateway-0: {counts}"


enter_network_namespace()
run_test(test_cache)
