"""With one silent node, block status on a multi-attach volume waits for that node, although two members reply.

One of three nodes is paused. Two gateways write in turn, so the volume's attach epoch changes often. A third gateway
sends block status requests. None may take over 3 s, because one down node does not affect I/O.

--control leaves the node running.
"""

import asyncio
import signal
import sys
import time

from async_nbd import Connection
from separate_processes import MIB, Cluster, print_progress, run_scenario, wait_until

DURATION_SECONDS, MAX_LATENCY_SECONDS = 120, 3


async def write_repeatedly(connection, offset):
    while True:
        await connection.send_request("write", offset, 4096, b"x" * 4096)
        await asyncio.sleep(0.002)


async def measure_block_status(cluster, ports):
    cluster.run_qblock("volume", "create", "shared", "--size", 8 * MIB, "--multi-attach")
    connections = []
    for name, port in ports.items():
        export_name = cluster.get_json("volume", "attach", "shared", "--gateway", name)["export_name"]
        connections.append(await Connection.open_export(port, export_name))
    assert not (await connections[0].send_request("write", 0, 2 * MIB, b"x" * 2 * MIB)).error
    if "--control" not in sys.argv:
        cluster.processes["node-0"].send_signal(signal.SIGSTOP)
        assert wait_until(lambda: cluster.get_health()[0] == "degraded", 60), cluster.get_health()
    writers = [asyncio.create_task(write_repeatedly(connections[index], index * MIB)) for index in range(2)]
    deadline, request_count = time.monotonic() + DURATION_SECONDS, 0
    print_progress(f"{len(writers)} writers have started")
    while time.monotonic() < deadline:
        reply, request_count = await connections[2].send_request("status", 0, 4096), request_count + 1
        if (seconds := reply.end_time - reply.start_time) > MAX_LATENCY_SECONDS or reply.error:
            return [f"block status request {request_count} took {seconds:.1f} s, with error={reply.error}"]
        await asyncio.sleep(0.002)
    return []


def list_failures():
    with Cluster(quota="64M", gateway_count=3) as cluster:
        ports = {name: cluster.allocate_port() for name in cluster.list_names("gateway")}
        for name, port in ports.items():
            cluster.update_settings(name, listen=f"127.0.0.1:{port}")
        cluster.start_all_processes()
        return asyncio.run(measure_block_status(cluster, ports))


run_scenario(list_failures)
