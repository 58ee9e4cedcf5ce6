"""A trim on a full cluster is half applied for lack of space, and gets EIO.

The volume's only snapshot was deleted, and one of three nodes gets SIGTERM during the trim. --control leaves it
running. The trim takes under a second, so the stop can be late; up to three clusters are tried.
Expected (B5, C10): the trim succeeds, or gets ENOSPC and changes nothing. Requires root.
"""

import asyncio
import os
import signal

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB, BLOCK_BYTES = 1 << 20, 1 << 16


async def trim_full_volume(cluster, is_control):
    connection, payload, stripe_count = await Connection.open_export(NBD_PORT, "quickstart"), os.urandom(MIB), 0
    while not (await connection.send_request("write", stripe_count * MIB, MIB, payload)).error:
        stripe_count += 1
    cluster.run_qblock("snapshot", "create", "quickstart@backup")
    cluster.run_qblock("snapshot", "delete", "quickstart@backup", "--yes")
    await asyncio.sleep(5)
    trim = connection.send_request("trim", 0, stripe_count * MIB)
    while not trim.done() and any((await connection.send_request("read", 0, 512)).data):
        pass
    if not is_control:
        cluster.stop_process("node-2", signal.SIGTERM)
    reply = await asyncio.wait_for(trim, 200)
    offsets = range(0, stripe_count * MIB, BLOCK_BYTES)
    reads = await asyncio.gather(*(connection.send_request("read", offset, 512) for offset in offsets))
    zero_count = sum(not any(read.data) for read in reads)
    is_correct = (reply.error, zero_count) in ((None, len(offsets)), ("ENOSPC", 0))
    duration = reply.end_time - reply.start_time
    return (
        is_correct,
        f"{zero_count} of {len(offsets)} blocks are zeros after {duration:.1f} s: {reply.error} {reply.message}",
    )


def check_product(is_control):
    for _ in range(1 if is_control else 3):
        with IsolatedCluster("--nodes", 3, "--quota", "192MiB") as cluster:
            is_correct, verdict = asyncio.run(trim_full_volume(cluster, is_control))
        if not is_correct:
            break
    return is_correct, verdict


run_reproduction(check_product)
