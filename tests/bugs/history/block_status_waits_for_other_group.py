#!/usr/bin/python3
"""Two of six nodes are down. One client sends 128 block status requests for a stripe without a majority.

Expected (C5, L2): another volume's block status for a stripe with a majority is prompt. --control sends reads instead.
"""

import asyncio

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB = 1 << 20


async def measure_block_status(cluster, is_control):
    cluster.run_qblock("volume", "create", "other", "--size", "1GiB")
    connections = [await Connection.open_export(NBD_PORT, name) for name in ("quickstart", "other")]
    for connection in connections:
        for index in range(48):
            assert not (await connection.send_request("write", index * MIB, 512, b"x" * 512)).error
    for name in ("node-0", "node-1"):
        cluster.stop_process(name)
    reads = [[connection.send_request("read", index * MIB, 512) for index in range(48)] for connection in connections]
    await asyncio.sleep(4)
    unavailable_offset = [read.done() for read in reads[0]].index(False) * MIB
    available_offset = [read.done() for read in reads[1]].index(True) * MIB
    for _ in range(128):
        connections[0].send_request("read" if is_control else "status", unavailable_offset, 4096)
    await asyncio.sleep(0.5)
    reply = await connections[1].send_request("status", available_offset, 4096)
    duration = reply.end_time - reply.start_time
    return duration < 5 and not reply.error, f"the other volume's block status took {duration:.1f} s: error={reply.error}"


def check_product(is_control):
    cluster = IsolatedCluster("--nodes", 6, "--quota", "32MiB")
    # The default on a host with four cores.
    cluster.extra_arguments["gateway-0"] = ["--threads", "1"]
    with cluster:
        return asyncio.run(measure_block_status(cluster, is_control))


run_reproduction(check_product)
