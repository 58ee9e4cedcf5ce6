"""With the documented catalog size, a restarted gateway with 8 threads must serve volumes over a 100 Mbit/s link.

--control leaves out the snapshots. --rate MBITS selects another rate. --no-controllers stops the controllers and only reads.
Requires root, tc and nftables.
"""

import asyncio
import sys
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction
from large_catalog import fill_catalog, get_limited_bytes, limit_receive_rate

TIMEOUT = 90
RATE = int(sys.argv[sys.argv.index("--rate") + 1]) if "--rate" in sys.argv else 100
PAYLOAD = b"x" * 4096


async def send_request(name, kind):
    connection = await Connection.open_export(NBD_PORT, name)
    reply = await connection.send_request(kind, 0, len(PAYLOAD), PAYLOAD if kind == "write" else b"")
    await connection.close()
    if reply.error or (kind == "read" and reply.data != PAYLOAD):
        raise ConnectionError(f"{kind}: error={reply.error} {reply.message}")


async def measure_success_times(names, kinds):
    """Returns the seconds until each volume has served `kinds`, or None after TIMEOUT."""
    start_time, errors = time.monotonic(), set()

    async def repeat_requests(name):
        while (remaining := start_time + TIMEOUT - time.monotonic()) > 0:
            try:
                for kind in kinds:
                    await asyncio.wait_for(send_request(name, kind), remaining)
                return round(time.monotonic() - start_time, 1)
            except (OSError, asyncio.TimeoutError) as error:
                errors.add(repr(error).replace(name, "NAME")[:300])
                await asyncio.sleep(0.5)

    times = await asyncio.gather(*map(repeat_requests, names))
    print(*errors, sep="\n")
    return times


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "512MiB") as cluster:
        names = fill_catalog(cluster, 3000, 0 if is_control else 32)[:8]
        assert None not in asyncio.run(measure_success_times(names, ["write"]))
        cluster.stop_process("gateway-0", 15)
        time.sleep(3)
        kinds = ["read", "write"]
        if "--no-controllers" in sys.argv:
            kinds = ["read"]
            for name in cluster.list_names("controller"):
                cluster.stop_process(name)
        limit_receive_rate(cluster, "gateway-0", RATE)
        cluster.extra_arguments["gateway-0"] = ["--threads", "8"]
        cluster.start_process("gateway-0")
        times = asyncio.run(measure_success_times(names, kinds))
        assert cluster.processes["gateway-0"].poll() is None, cluster.read_log("gateway-0")[-500:]
        return (
            None not in times,
            f"seconds until each volume was served (None: not in {TIMEOUT} s): {times}; the gateway received {get_limited_bytes() / 1e6:.0f} MB",
        )


run_reproduction(check_product)
