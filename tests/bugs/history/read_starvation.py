"""A read of a block that is being overwritten never completes, and gets EIO with all three members reachable.

gateway-0 overwrites one page at queue depth 1. gateway-1 reads another page of that block. The round trip
from gateway-1 to the nodes outside its rack takes ROUND_TRIP_MS (default 10) longer. No process is down and
no packet is lost. --control keeps the delay, and reads a block that is not being overwritten.
Requires root, nftables and fio.
"""

import asyncio
import os
import re
import subprocess

from async_nbd import Connection
from isolated_cluster import FIRST_GROUP_ID, NBD_PORT, IsolatedCluster, run_reproduction

ONE_WAY_DELAY = float(os.environ.get("ROUND_TRIP_MS", 10)) / 2000
BLOCK_BYTES = 65536
MAX_READ_SECONDS = 5


async def forward_with_delay(reader, writer):
    loop, chunks = asyncio.get_running_loop(), asyncio.Queue()

    async def send_chunks():
        while (item := await chunks.get()) is not None:
            await asyncio.sleep(max(0, item[0] - loop.time()))
            writer.write(item[1])
        writer.close()

    sender = asyncio.create_task(send_chunks())
    try:
        while chunk := await reader.read(1 << 20):
            chunks.put_nowait((loop.time() + ONE_WAY_DELAY, chunk))
    except OSError:
        pass
    chunks.put_nowait(None)
    await sender


async def start_delay_proxy(cluster, node, proxy_port):
    host = re.search(r'listen = "(.*):', open(f"{cluster.directory}/{node}/config.toml").read())[1]

    async def handle_connection(client_reader, client_writer):
        try:
            node_reader, node_writer = await asyncio.open_connection(host, cluster.ports[node])
            await asyncio.gather(
                forward_with_delay(client_reader, node_writer), forward_with_delay(node_reader, client_writer)
            )
        except (OSError, asyncio.CancelledError):
            client_writer.close()

    server = await asyncio.start_server(handle_connection, "127.0.0.1", proxy_port)
    rule = f"meta skgid {FIRST_GROUP_ID + cluster.names.index('gateway-1')} tcp dport {cluster.ports[node]} redirect to :{proxy_port}"
    table = f"table ip delay {{\nchain output {{\ntype nat hook output priority -100\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    return server


async def measure_reads(cluster, is_control):
    cluster.stop_process("gateway-1")
    servers = [await start_delay_proxy(cluster, f"node-{index}", NBD_PORT + 100 + index) for index in (0, 2)]
    cluster.start_process("gateway-1")
    await asyncio.to_thread(cluster.wait_until_healthy)
    writer = await Connection.open_export(NBD_PORT, "disk")
    assert not (await writer.send_request("write", 0, 2 * BLOCK_BYTES, b"\x07" * 2 * BLOCK_BYTES)).error
    reader = await Connection.open_export(NBD_PORT + 1, "disk")
    for _ in range(50):
        reply = await reader.send_request("read", BLOCK_BYTES, 4096)
    print(f"idle read: {1000 * (reply.end_time - reply.start_time):.1f} ms")
    options = f"--thread --name=writer --ioengine=nbd --uri=nbd://127.0.0.1:{NBD_PORT}/disk --rw=write --bs=4k --size=4k --time_based --runtime=200"
    fio = subprocess.Popen(["fio", *options.split()], stdout=subprocess.PIPE, text=True)
    results = []

    async def read_repeatedly(start_delay):
        await asyncio.sleep(start_delay)
        deadline = asyncio.get_running_loop().time() + 20
        while asyncio.get_running_loop().time() < deadline:
            reply = await asyncio.wait_for(reader.send_request("read", 8192 + BLOCK_BYTES * is_control, 4096), 120)
            results.append((reply.end_time - reply.start_time, reply))
            await asyncio.sleep(0.1)

    try:
        await read_repeatedly(2)
        assert fio.poll() is None, "fio exited early"
    finally:
        fio.terminate()
        print(
            *[
                line.strip()
                for line in fio.communicate()[0].splitlines()
                if re.search(r"IOPS|  lat \(.sec\): min", line)
            ],
            sep="\n",
        )
        for server in servers:
            server.close()
    seconds, slowest = max(results, key=lambda result: result[0])
    is_correct = seconds < MAX_READ_SECONDS and all(reply.data == b"\x07" * 4096 for _, reply in results)
    return (
        is_correct,
        f"the slowest of {len(results)} reads took {seconds:.2f} s, error={slowest.error} {slowest.message}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--racks", 3, "--gateways", 2, "--quota", "256MiB") as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "64MiB")
        return asyncio.run(measure_reads(cluster, is_control))


run_reproduction(check_product)
