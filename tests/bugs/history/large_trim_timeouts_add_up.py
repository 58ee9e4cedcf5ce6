"""Trims above 32 MiB that touch a group without a majority: their timeouts add up.

Two of six nodes are killed. Two trims of 64 MiB are sent together, as `fstrim` or `mkfs` does. Expected (L4): each
fails after about 60 s. --control sends trims of 32 MiB.
"""

import asyncio

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB = 1 << 20


async def send_trims(cluster, is_control):
    connection = await Connection.open_export(NBD_PORT, "quickstart")
    for index in range(128):
        assert not (await connection.send_request("write", index * MIB, 4096, b"x" * 4096)).error
    cluster.stop_process("node-0")
    cluster.stop_process("node-1")
    length = (32 if is_control else 64) * MIB
    trims = [connection.send_request("trim", index * 64 * MIB, length) for index in range(2)]
    replies = await asyncio.wait_for(asyncio.gather(*trims), 400)
    results = [(reply.error, round(reply.end_time - reply.start_time)) for reply in replies]
    assert all(error == "EIO" for error, _ in results), results
    return all(seconds < 90 for _, seconds in results), f"(error, seconds) of each trim: {results}"


def check_product(is_control):
    with IsolatedCluster("--nodes", 6, "--quota", "64MiB", "--groups", 64) as cluster:
        cluster.run_qblock("maintenance", "hold", "--host", "node-0", "--duration", "1h")
        return asyncio.run(send_trims(cluster, is_control))


run_reproduction(check_product)
