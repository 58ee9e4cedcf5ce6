#!/usr/bin/python3
"""On a full cluster, a guest has 32 sequential writes in flight, each of which shares a block with the next.

Expected: they share one timeout. If each had its own, the last would get its reply after 96 s.
--control aligns the writes to blocks.
"""

import asyncio
import os
import sys

from async_nbd import Connection
from separate_processes import GIB, MIB, Cluster, print_progress, run_scenario

WRITE_COUNT, TIMEOUT_SECONDS = 32, 75


async def fill_cluster(connection, data):
    for offset in range(0, GIB, MIB):
        if (reply := await connection.send_request("write", offset, MIB, data)).error:
            assert reply.error == "ENOSPC", reply
            return print_progress(f"the cluster is full at offset={offset}")
    raise RuntimeError("the cluster did not fill")


async def send_requests(port):
    connection, data = await Connection.open_export(port, "guest"), os.urandom(MIB)
    await fill_cluster(connection, data)
    first_offset = GIB + (0 if "--control" in sys.argv else 4096)
    writes = [connection.send_request("write", first_offset + index * MIB, MIB, data) for index in range(WRITE_COUNT)]
    done, pending = await asyncio.wait(writes, timeout=TIMEOUT_SECONDS)
    replies = [future.result() for future in done]
    print_progress("replies after", sorted(round(reply.end_time - reply.start_time) for reply in replies), "s")
    failures = [f"a write got {reply.error}" for reply in replies if reply.error not in (None, "ENOSPC")]
    if pending:
        failures.append(f"{len(pending)} of {WRITE_COUNT} writes have no reply after {TIMEOUT_SECONDS} s")
    return failures


def list_failures():
    with Cluster(quota="96M") as cluster:
        port = cluster.allocate_port()
        cluster.update_settings("gateway-0", listen=f"127.0.0.1:{port}")
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "guest", "--size", "2G")
        return asyncio.run(send_requests(port))


run_scenario(list_failures)
