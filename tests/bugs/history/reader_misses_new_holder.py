#!/usr/bin/env python3
"""A dead gateway's write appears after a read by a gateway whose catalog did not yet show the holder.

gateway-1 is paused for less than 1 s, so it never regards the leader as silent. Meanwhile gateway-0
attaches, sends a write that reaches only node-2, and is killed. gateway-1 reads the block without
node-2 and later without node-0. Expected: both reads agree.
--control attaches before the pause. Requires root and nftables.
"""

import asyncio
import signal
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction
from preconditions import PreconditionError, repeat_setup


def list_links(name, peers):
    return [link for peer in peers for link in ((name, peer), (peer, name))]


async def read_twice(cluster, is_control):
    writer, reader = [await Connection.open_export(NBD_PORT + index, "disk") for index in (0, 1)]
    if is_control:
        assert not (await writer.send_request("write", 0, 65536, b"\x01" * 65536)).error
    assert not (await reader.send_request("read", 0, 4096)).error
    await asyncio.sleep(2)
    cluster.send_signal("gateway-1", signal.SIGSTOP)
    pause_time = time.monotonic()
    assert not (await writer.send_request("write", 0, 65536, b"\x01" * 65536)).error
    await asyncio.sleep(0.1)
    writer_links = list_links("gateway-0", ["node-0", "node-1"])
    cluster.set_link_rules(writer_links + list_links("node-2", ["node-0", "node-1", "gateway-1"]))
    write = writer.send_request("write", 0, 4096, b"\x02" * 4096)
    await asyncio.sleep(0.2)
    cluster.stop_process("gateway-0")
    assert (await write).error == "DISCONNECTED"
    first_read = reader.send_request("read", 0, 4096)
    await asyncio.sleep(0.05)
    cluster.send_signal("gateway-1", signal.SIGCONT)
    pause_seconds = time.monotonic() - pause_time
    if pause_seconds >= 1.8:
        raise PreconditionError(f"{pause_seconds=} can make the leader count as silent")
    first = await asyncio.wait_for(first_read, 90)
    cluster.set_link_rules(writer_links + list_links("node-0", ["node-1", "node-2", "gateway-1"]))
    await asyncio.sleep(4)
    second = await asyncio.wait_for(reader.send_request("read", 0, 4096), 90)
    assert not first.error and not second.error, (first.message, second.message)
    return (
        first.data == second.data,
        f"after a pause of {pause_seconds:.1f} s and the writer's death, the first read returned {first.data[0]} "
        f"and the second {second.data[0]}",
    )


@repeat_setup
def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--racks", 3, "--gateways", 2, "--quota", "256MiB") as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "64MiB")
        return asyncio.run(read_twice(cluster, is_control))


run_reproduction(check_product)
