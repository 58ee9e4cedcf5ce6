"""After a reload beside a paused node, that node keeps the credits of the previous executable's connections.

The gateway reloads under write load while node-0 is paused. All processes then run, and no write is unfinished, so new
blocks must fill the nodes (docs/guarantees.md#limits).

--control omits the pause.
"""

import asyncio
import os
import signal
import sys

from async_nbd import Connection
from gateway_reload import reload_gateway
from preconditions import PreconditionError, repeat_setup
from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, print_progress

VOLUME_COUNT, DEPTH = 4, 8
RELEASE_SECONDS = 20
DATA = os.urandom(MIB)


async def reload_under_load(cluster, connections):
    is_running = True

    async def overwrite_range(connection, offset):
        while is_running:
            if (reply := await connection.send_request("write", offset, MIB, DATA)).error:
                raise PreconditionError(f"an overwrite got {reply.error}: {reply.message}")

    tasks = [asyncio.create_task(overwrite_range(it, index * MIB)) for it in connections for index in range(DEPTH)]
    await asyncio.sleep(3)
    if "--control" not in sys.argv:
        cluster.processes["node-0"].send_signal(signal.SIGSTOP)
    cancellation = await asyncio.to_thread(reload_gateway, cluster)
    await asyncio.sleep(2)
    cluster.processes["node-0"].send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    is_running = False
    await asyncio.gather(*tasks)
    if cancellation:
        raise PreconditionError(cancellation)


async def check_space(cluster, port):
    connections = []
    for index in range(VOLUME_COUNT):
        cluster.run_qblock("volume", "create", f"v{index}", "--size", "1G")
        connections.append(await Connection.open_export(port, f"v{index}"))
    await reload_under_load(cluster, connections)
    await asyncio.sleep(RELEASE_SECONDS)
    offset = DEPTH * MIB
    while not (reply := await connections[0].send_request("write", offset, MIB, DATA)).error:
        offset += MIB
    status = cluster.get_json("status")
    unused_mebibytes = min(node["write_limit_bytes"] - node["required_bytes"] for node in status["nodes"]) // MIB
    print_progress(reply.error, f"{offset // MIB=} {unused_mebibytes=}", status["reasons"], status["activities"])
    is_kept = "keeps space for the unfinished writes" in cluster.run_qblock("status", check=False).stdout
    return [f"a node keeps space for finished writes; {unused_mebibytes=}"] if is_kept else []


@repeat_setup
def list_failures():
    with Cluster(quota="128M") as cluster:
        port = cluster.allocate_port()
        cluster.update_settings("gateway-0", threads="4", listen=f"127.0.0.1:{port}")
        cluster.start_all_processes()
        return asyncio.run(check_space(cluster, port))


run_repeatedly(list_failures)
