#!/usr/bin/python3
"""A gateway is cut off from the nodes for 8 s, three times, during writes that all succeed. Another volume then fills the cluster.

Expected (S3, S6): ENOSPC means that the nodes have reached their write limit. --control has no partition. Requires root.
"""

import asyncio
import os

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB = 1 << 20
PAYLOAD = os.urandom(4 * MIB)


async def fill_volume(connection, mib_count):
    while not (reply := await connection.send_request("write", mib_count * MIB, MIB, PAYLOAD[:MIB])).error:
        mib_count += 1
    print(f"{reply.error} at {mib_count} MiB after {reply.end_time - reply.start_time:.1f} s: {reply.message}", flush=True)
    return mib_count


async def fill_after_partitions(cluster, is_control):
    cluster.run_qblock("volume", "create", "filler", "--size", "1GiB")
    guest, filler = await Connection.open_export(NBD_PORT, "quickstart"), await Connection.open_export(NBD_PORT + 1, "filler")
    links = [] if is_control else [("gateway-0", name) for name in cluster.list_names("node")]
    for index in range(1, 4):
        for _ in range(8):
            assert not (await guest.send_request("write", 0, len(PAYLOAD), PAYLOAD)).error
        cluster.set_link_rules(links + [link[::-1] for link in links])
        write = guest.send_request("write", index * len(PAYLOAD), len(PAYLOAD), PAYLOAD)
        await asyncio.sleep(8)
        cluster.set_link_rules([])
        assert not (await write).error
    first_count = await fill_volume(filler, 0)
    status = cluster.get_json("status")
    print(status["health"], status["reasons"], flush=True)
    await asyncio.sleep(65)
    second_count = await fill_volume(filler, first_count)
    return second_count - first_count < 3, f"ENOSPC after {first_count} MiB; {second_count} MiB fit later without any deletion"


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "96MiB", "--gateways", 2) as cluster:
        return asyncio.run(fill_after_partitions(cluster, is_control))


run_reproduction(check_product)
