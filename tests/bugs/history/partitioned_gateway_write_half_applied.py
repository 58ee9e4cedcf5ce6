"""A gateway is cut off from the nodes for about 10 s during a write, while another volume fills the cluster.

Expected (B5): the write succeeds, or gets ENOSPC and changes nothing. All processes stay up.
A pause of the gateway with four 2 MiB writes in flight shows it too, but depends on timing.
--node-down: the other volume spends the row grants of a stopped node, and half of the write is overwrites.
--control leaves the free space unused during the partition. Requires root.
"""

import asyncio
import os
import signal
import sys

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB, BLOCK_BYTES = 1 << 20, 1 << 16
IS_NODE_DOWN = "--node-down" in sys.argv
REQUEST_BYTES, WRITE_OFFSET, QUOTA = (2 * MIB, MIB, "160MiB") if IS_NODE_DOWN else (4 * MIB, 4 * MIB, "96MiB")


async def write_during_partition(cluster, is_control):
    cluster.run_qblock("volume", "create", "filler", "--size", "1GiB")
    guest, filler = await Connection.open_export(NBD_PORT, "quickstart"), await Connection.open_export(NBD_PORT + 1, "filler")
    payload = os.urandom(REQUEST_BYTES)
    if IS_NODE_DOWN:
        cluster.run_qblock("node", "set-quota", "node-2", "48MiB")
        assert not (await filler.send_request("write", 0, MIB, payload[:MIB])).error
        await asyncio.sleep(4)
        cluster.stop_process("node-2", signal.SIGTERM)
    # These writes give the gateway credits for the next one.
    for _ in range(5):
        assert not (await guest.send_request("write", 0, REQUEST_BYTES, payload)).error
    links = [("gateway-0", name) for name in cluster.list_names("node")]
    cluster.set_link_rules(links + [link[::-1] for link in links])
    write, offset = guest.send_request("write", WRITE_OFFSET, REQUEST_BYTES, payload), 0
    await asyncio.sleep(8 if is_control else 1)
    while not is_control and not (await filler.send_request("write", offset, MIB, payload[:MIB])).error:
        offset += MIB
    cluster.set_link_rules([])
    reply = await asyncio.wait_for(write, 200)
    data = (await guest.send_request("read", WRITE_OFFSET, REQUEST_BYTES)).data
    offsets = range(0, REQUEST_BYTES, BLOCK_BYTES)
    applied_count = sum(data[offset : offset + 512] == payload[offset : offset + 512] for offset in offsets)
    duration = reply.end_time - reply.start_time
    return (
        (reply.error, applied_count) in ((None, len(offsets)), ("ENOSPC", 0)),
        f"{applied_count} of {len(offsets)} blocks are written after {duration:.0f} s: {reply.error} {reply.message}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", QUOTA, "--gateways", 2) as cluster:
        return asyncio.run(write_during_partition(cluster, is_control))


run_reproduction(check_product)
