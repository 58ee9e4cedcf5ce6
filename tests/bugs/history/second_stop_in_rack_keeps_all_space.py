"""The two nodes of one rack are stopped 10 s apart, as `maintenance check --rack` approved. New blocks then get ENOSPC.

Eight nodes in four racks are about 75% full. Expected (docs/operate.md, O8): "Guests see no error, unless a node is
full". docs/guarantees.md keeps space on the other nodes only "if they had it with a quarter to spare", which
they never had for both. --control stops both nodes at once.
"""

import asyncio
import os
import signal

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB, WRITE_COUNT = 1 << 20, 16
FILL = float(os.environ.get("FILL", 0.75))


def print_nodes(cluster):
    status = cluster.get_json("status")
    fields = ("required_bytes", "write_limit_bytes", "available_bytes")
    print([(node["state"], *((node[field] or 0) // MIB for field in fields)) for node in status["nodes"]], flush=True)


async def write_during_stop(cluster, is_control):
    connection, payload = await Connection.open_export(NBD_PORT, "quickstart"), os.urandom(MIB)
    nodes = cluster.get_json("status")["nodes"]
    stripe_count = int(sum(node["capacity_bytes"] for node in nodes) * FILL / 3 / MIB)
    for index in range(stripe_count):
        reply = await connection.send_request("write", index * MIB, MIB, payload)
        assert not reply.error, reply.message
    await asyncio.sleep(20)
    print_nodes(cluster)
    rack = nodes[0]["rack"]
    print(cluster.run_qblock("maintenance", "check", "--rack", rack).stdout.strip())
    for name in (node["name"] for node in nodes if node["rack"] == rack):
        cluster.stop_process(name, signal.SIGTERM)
        await asyncio.sleep(0 if is_control else 10)
    await asyncio.sleep(10)
    print_nodes(cluster)
    offsets = [(stripe_count + index) * MIB for index in range(WRITE_COUNT)]
    replies = await asyncio.gather(
        *(connection.send_request("write", offset, 65536, payload[:65536]) for offset in offsets)
    )
    errors = [f"{reply.error} {reply.message}" for reply in replies if reply.error]
    print_nodes(cluster)
    return not errors, f"{len(errors)} of {WRITE_COUNT} writes of one new block failed {errors[:1]}"


def check_product(is_control):
    with IsolatedCluster("--nodes", 8, "--racks", 4, "--quota", "96MiB", "--groups", 1024) as cluster:
        return asyncio.run(write_during_stop(cluster, is_control))


run_reproduction(check_product)
