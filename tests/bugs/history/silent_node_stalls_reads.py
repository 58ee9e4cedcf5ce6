"""With one silent node, reads that race with an overwrite stall for up to 5 s each, long after the node is known to be down.

One of three nodes is paused. 12 s later, fio overwrites 1 MiB through gateway-0, and both gateways read it.
Expected: no read takes 2 s. --control leaves the node running. Requires root, nftables and fio.
"""

import asyncio
import signal
import subprocess
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MAX_READ_SECONDS = 2


async def measure_reads(gateway_index):
    connection, durations = await Connection.open_export(NBD_PORT + gateway_index, "quickstart"), []
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        reply = await connection.send_request("read", 0, 65536)
        durations.append(reply.end_time - reply.start_time)
        await asyncio.sleep(0.002)
    print(f"gateway-{gateway_index}: {len(durations)} reads, slowest {max(durations):.2f} s")
    return durations


async def measure_gateways():
    return sum(await asyncio.gather(measure_reads(0), measure_reads(1)), [])


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--racks", 3, "--gateways", 2, "--quota", "256MiB") as cluster:
        if not is_control:
            cluster.send_signal("node-2", signal.SIGSTOP)
            time.sleep(12)
        options = f"--thread --name=writer --ioengine=nbd --uri=nbd://127.0.0.1:{NBD_PORT}/quickstart --rw=write --bs=64k --size=1m --iodepth=16"
        fio = subprocess.Popen(["fio", *options.split(), "--time_based", "--runtime=200"], stdout=subprocess.DEVNULL)
        try:
            time.sleep(1)
            durations = asyncio.run(measure_gateways())
            assert fio.poll() is None, "fio exited early"
        finally:
            fio.kill()
            fio.wait()
    stall_count = sum(duration > MAX_READ_SECONDS for duration in durations)
    return (
        stall_count == 0,
        f"{stall_count} of {len(durations)} reads took over {MAX_READ_SECONDS} s; the slowest took {max(durations):.2f} s",
    )


run_reproduction(check_product)
