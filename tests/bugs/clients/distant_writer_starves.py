#!/usr/bin/env python3
"""On a multi-attach volume, a gateway with a longer round trip starves and gets EIO.

No fault. gateway-0 and gateway-1 write at depth 1. gateway-2 reaches the cluster through a
proxy that delays each direction by DELAY_MILLISECONDS, and sends three writes. All must succeed.
With --read it instead reads a clone of the volume's snapshot, which nobody writes.

Requires root. --control has the proxy, but only one other writer.
"""

import asyncio
import multiprocessing
import os
import subprocess
import sys
import time

import nbd
from local_cluster import FIRST_GATEWAY_GID, IS_CONTROL, LocalCluster, enter_network_namespace, run_test, try_write

DELAY_SECONDS = float(os.environ.get("DELAY_MILLISECONDS", 10)) / 1000
PROXY_PORT_OFFSET = 10000


async def forward_stream(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(65536):
            loop.call_later(DELAY_SECONDS, writer.write, data)
    except OSError:
        pass
    loop.call_later(DELAY_SECONDS, writer.close)


async def serve_proxy(host, port):
    async def handle_connection(reader, writer):
        peer_reader, peer_writer = await asyncio.open_connection(host, port)
        await asyncio.gather(forward_stream(reader, peer_writer), forward_stream(peer_reader, writer))

    await (await asyncio.start_server(handle_connection, host, port + PROXY_PORT_OFFSET)).serve_forever()


def run_proxy(host, port):
    asyncio.run(serve_proxy(host, port))


def check_read(handle):
    start_time = time.monotonic()
    cookie = handle.aio_pread(nbd.Buffer(65536 * 2), 0)
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > start_time + 70:
            return True, "a read of the clone has no reply after 70 s"
        handle.poll(100)
    duration_seconds = time.monotonic() - start_time
    return duration_seconds > 10, f"a read of the clone took {duration_seconds:.2f} s"


def write_continuously(cluster, index):
    handle = cluster.open_export(index, "shared")
    while True:
        handle.pwrite(b"\1" * 4096, index * 65536)


def test_starvation():
    with LocalCluster(gateway_count=3) as cluster:
        cluster.run_qblock("volume", "create", "shared", "--size", "8MiB", "--multi-attach")
        processes, rules = [], ""
        cluster.open_export(0, "shared").pwrite(b"\3" * 4096, 0)
        cluster.run_qblock("snapshot", "create", "shared@base")
        cluster.run_qblock("volume", "clone", "shared@base", "clone")
        for name in [f"{role}-{index}" for role in ("controller", "node") for index in range(3)]:
            host, port = cluster.get_listen_address(name).split(":")
            processes.append(multiprocessing.Process(target=run_proxy, args=(host, int(port))))
            rules += (
                f" meta skgid {FIRST_GATEWAY_GID + 2} tcp dport {port} dnat to {host}:{int(port) + PROXY_PORT_OFFSET}\n"
            )
        rules = f"table ip delay {{\n chain output {{\n type nat hook output priority -100;\n{rules} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        for index in range(1 if IS_CONTROL else 2):
            processes.append(multiprocessing.Process(target=write_continuously, args=(cluster, index)))
        try:
            for process in processes:
                process.start()
            time.sleep(1)
            cluster.restart_gateway(2)
            if "--read" in sys.argv:
                return check_read(cluster.open_export(2, "clone"))
            handle, results = cluster.open_export(2, "shared"), []
            for _ in range(3):
                start_time = time.monotonic()
                error = try_write(handle, b"\2" * 4096, 2 * 65536)
                results.append(f"{error or 'success'} after {time.monotonic() - start_time:.1f} s")
                if error:
                    break
            return error is not None, "; ".join(results)
        finally:
            for process in processes:
                process.kill()


enter_network_namespace()
run_test(test_starvation)
