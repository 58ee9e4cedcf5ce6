"""A dead gateway's write appears after a reader that can reach the leader has read the block.

gateway-0's write reaches only node-2, and gateway-0 is killed. gateway-1, which was paused for 4 s but is never
cut off from a controller, reads the block without node-2 and later without node-0. Expected: both reads agree.
--control omits the pause. Requires root and nftables.
"""

import asyncio
import signal

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


def list_links(name, peers):
    return [link for peer in peers for link in ((name, peer), (peer, name))]


async def read_twice(cluster, is_control):
    writer, reader = [await Connection.open_export(NBD_PORT + index, "disk") for index in (0, 1)]
    assert not (await writer.send_request("write", 0, 65536, b"\x01" * 65536)).error
    assert not (await reader.send_request("read", 0, 4096)).error
    if not is_control:
        cluster.send_signal("gateway-1", signal.SIGSTOP)
    await asyncio.sleep(4)
    assert not (await writer.send_request("write", 0, 4096, b"\x01" * 4096)).error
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
    first = await asyncio.wait_for(first_read, 90)
    cluster.set_link_rules(writer_links + list_links("node-0", ["node-1", "node-2", "gateway-1"]))
    await asyncio.sleep(4)
    second = await asyncio.wait_for(reader.send_request("read", 0, 4096), 90)
    assert not first.error and not second.error, (first.message, second.message)
    return (
        first.data == second.data,
        f"after the writer died, the first read returned {first.data[0]} and the second {second.data[0]}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--racks", 3, "--gateways", 2, "--quota", "256MiB") as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "64MiB")
        return asyncio.run(read_twice(cluster, is_control))


run_reproduction(check_product)
