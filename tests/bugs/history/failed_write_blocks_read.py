"""A write over a snapshot's block gets EIO in a partition. One node is down, and its row grants are spent.

The partition ends while the controllers are down. Expected: the block is readable. --control keeps them running.
"""

import asyncio
import signal

from async_nbd import Connection
from exports import MIB
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

BLOCK = b"a" * 65536


async def read_after_failed_write(cluster, is_control):
    cluster.run_qblock("volume", "create", "filler", "--size", "1GiB")
    cluster.run_qblock("node", "set-quota", "node-2", "48MiB")
    guest = await Connection.open_export(NBD_PORT, "quickstart")
    filler = await Connection.open_export(NBD_PORT + 1, "filler")
    assert not (await guest.send_request("write", MIB, len(BLOCK), BLOCK)).error
    cluster.run_qblock("snapshot", "create", "quickstart@backup")
    await asyncio.sleep(4)
    cluster.stop_process("node-2", signal.SIGTERM)
    for _ in range(5):
        assert not (await guest.send_request("write", 0, len(BLOCK), BLOCK)).error
    links = [("gateway-0", name) for name in cluster.list_names("node")]
    cluster.set_link_rules(links + [link[::-1] for link in links])
    write, offset = guest.send_request("write", MIB, len(BLOCK), b"n" * len(BLOCK)), 0
    while not (await filler.send_request("write", offset, len(BLOCK), BLOCK)).error:
        offset += len(BLOCK)
    assert (await write).error == "EIO"
    for name in [] if is_control else cluster.list_names("controller"):
        cluster.stop_process(name)
    cluster.set_link_rules([])
    assert not (await guest.send_request("read", 0, len(BLOCK))).error
    read = await guest.send_request("read", MIB, len(BLOCK))
    return not read.error, f"the read ended with error={read.error} {read.message}"


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "160MiB", "--gateways", 2) as cluster:
        return asyncio.run(read_after_failed_write(cluster, is_control))


run_reproduction(check_product)
