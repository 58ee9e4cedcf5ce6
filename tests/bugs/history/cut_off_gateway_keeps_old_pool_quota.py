"""A gateway is cut off from the controllers only, and its pool is full. The quota is then raised. Requires root.

Expected (C9, S13): its attached volume can write new blocks again. --control has no partition.
"""

import asyncio

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

BLOCK_BYTES = 65536


async def write_until_result(connection, block_indexes, is_error_expected):
    for index in block_indexes:
        reply = await connection.send_request("write", index * BLOCK_BYTES, BLOCK_BYTES, b"a" * BLOCK_BYTES)
        if bool(reply.error) == is_error_expected:
            return True
        await asyncio.sleep(0.2)
    return False


async def raise_quota(cluster, is_control):
    connection = await Connection.open_export(NBD_PORT, "guest")
    assert await write_until_result(connection, [0], False), "the first write failed"
    links = [] if is_control else [("gateway-0", name) for name in cluster.list_names("controller")]
    cluster.set_link_rules(links + [link[::-1] for link in links])
    assert await write_until_result(connection, range(1, 300), True), "the quota is not enforced"
    cluster.run_qblock("pool", "set", "team", "--quota", "64MiB")
    is_written = await write_until_result(connection, range(300, 600), False)
    return is_written, f"after the quota was raised, {is_written=}"


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "128MiB") as cluster:
        cluster.run_qblock("pool", "create", "team", "--quota", "1MiB")
        cluster.run_qblock("volume", "create", "guest", "--size", "64MiB", "--pool", "team")
        return asyncio.run(raise_quota(cluster, is_control))


run_reproduction(check_product)
