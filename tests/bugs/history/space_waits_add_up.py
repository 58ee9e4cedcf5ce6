"""On a full cluster, writes that await space use up the volume's admission limit, so their timeouts add up.

A guest sends 48 writes of 1 MiB to new blocks, and then overwrites one page. Expected (L5, S2): each refusal takes
about 3 s, and the overwrite is not delayed beyond that.
--control sends four such writes. Requires root.
"""

import asyncio
import os

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB = 1 << 20


async def overwrite_behind_refusals(cluster, is_control):
    connection, payload, stripe_count = await Connection.open_export(NBD_PORT, "quickstart"), os.urandom(MIB), 0
    while not (await connection.send_request("write", stripe_count * MIB, MIB, payload)).error:
        stripe_count += 1
    indexes = range(stripe_count, stripe_count + (4 if is_control else 48))
    writes = [connection.send_request("write", index * MIB, MIB, payload) for index in indexes]
    overwrite = await connection.send_request("write", 0, 4096, b"x" * 4096)
    results = sorted(
        {(str(reply.error), round(reply.end_time - reply.start_time)) for reply in await asyncio.gather(*writes)}
    )
    duration = overwrite.end_time - overwrite.start_time
    is_correct = not overwrite.error and max(duration, *(seconds for _, seconds in results)) < 10
    return (
        is_correct,
        f"the overwrite took {duration:.1f} s ({overwrite.error}); new blocks by (error, seconds): {results}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        return asyncio.run(overwrite_behind_refusals(cluster, is_control))


run_reproduction(check_product)
