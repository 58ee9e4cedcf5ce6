"""Requests in flight during a gateway pause of over 60 s get EIO on resumption, although a majority was always available.

One of three nodes is down, and the gateway is paused for 65 s under load. Expected: the requests are retried
after the pause and succeed. --control pauses for 45 s. Requires root and nftables.
"""

import asyncio
import random
import signal

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


async def pause_under_load(cluster, pause_seconds):
    connection, replies, stop_event = await Connection.open_export(NBD_PORT, "quickstart"), [], asyncio.Event()
    assert not (await connection.send_request("write", 0, 17 << 20, b"\x01" * (17 << 20))).error

    async def send_writes():
        while not stop_event.is_set():
            length = random.choice([4096, 65536, 1 << 20])
            replies.append(
                await connection.send_request("write", random.randrange(4096) * 4096, length, b"\x02" * length)
            )

    cluster.stop_process("node-2")
    tasks = [asyncio.create_task(send_writes()) for _ in range(64)]
    await asyncio.sleep(2)
    cluster.send_signal("gateway-0", signal.SIGSTOP)
    await asyncio.sleep(pause_seconds)
    cluster.send_signal("gateway-0", signal.SIGCONT)
    await asyncio.sleep(2)
    stop_event.set()
    await asyncio.wait_for(asyncio.gather(*tasks), 90)
    failures = [f"{reply.error} {reply.message}" for reply in replies if reply.error]
    return (
        not failures,
        f"{len(failures)} of {len(replies)} writes failed after a pause of {pause_seconds} s: {failures[:1]}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "512MiB") as cluster:
        return asyncio.run(pause_under_load(cluster, 45 if is_control else 65))


run_reproduction(check_product)
