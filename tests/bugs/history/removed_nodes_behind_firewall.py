"""Two removed nodes return while the controllers are down. They can connect to the current nodes, but not the reverse.

A gateway that missed the removal reaches only these two. Expected (promise 2): the latest write, or a failure.
--control lets the current nodes connect. Requires root.
"""

import asyncio
import time

from async_nbd import Connection
from isolated_cluster import IsolatedCluster, run_reproduction

REMOVED_NODES, CURRENT_NODES = ["node-0", "node-1"], ["node-2", "node-3", "node-4"]
OFFSETS = range(0, 64 << 20, 1 << 20)


async def write_pages(port, content):
    connection = await Connection.open_export(port, "quickstart")
    for offset in OFFSETS:
        assert not (await connection.send_request("write", offset, 4096, content * 4096)).error


async def count_old_pages(port):
    connection = await Connection.open_export(port, "quickstart")
    reads = [asyncio.ensure_future(connection.send_request("read", offset, 4096)) for offset in OFFSETS]
    finished, _ = await asyncio.wait(reads, timeout=10)
    return sum(read.result().data == b"1" * 4096 for read in finished)


def are_nodes_informed(cluster):
    return all("removed" in cluster.read_log(name) for name in REMOVED_NODES)


def check_product(is_control):
    with IsolatedCluster("--nodes", 5, "--quota", "64MiB", "--groups", 16, "--gateways", 2) as cluster:
        cluster.stop_process("gateway-1")
        asyncio.run(write_pages(cluster.ports["gateway-0"], b"1"))
        time.sleep(2)
        for name in REMOVED_NODES:
            cluster.stop_process(name)
        for name in REMOVED_NODES:
            cluster.run_qblock("node", "remove", name, "--force")
        cluster.run_qblock("group", "rebuild", "--yes")
        cluster.run_qblock("loss", "accept", "quickstart", "--yes")
        asyncio.run(write_pages(cluster.ports["gateway-0"], b"2"))
        time.sleep(3)
        for name in [*cluster.list_names("controller"), "gateway-0"]:
            cluster.stop_process(name)
        links = [("gateway-1", name) for name in CURRENT_NODES]
        if not is_control:
            links += [(source, destination) for source in CURRENT_NODES for destination in REMOVED_NODES]
        cluster.set_link_rules(links, "tcp flags == syn reject with tcp reset")
        for name in [*REMOVED_NODES, "gateway-1"]:
            cluster.start_process(name)
        deadline = time.monotonic() + 20
        while not are_nodes_informed(cluster) and time.monotonic() < deadline:
            time.sleep(0.2)
        time.sleep(3)
        if is_control:
            return all(cluster.processes[name].wait(20) for name in REMOVED_NODES), "both nodes exited"
        old_count = asyncio.run(count_old_pages(cluster.ports["gateway-1"]))
        assert old_count or are_nodes_informed(cluster), "the nodes served nothing for another reason"
        return not old_count, f"gateway-1 read {old_count} overwritten pages"


run_reproduction(check_product)
