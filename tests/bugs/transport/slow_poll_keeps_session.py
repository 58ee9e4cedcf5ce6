"""A gateway that is receiving a large update on a slow link must keep its volumes.

The holder's gateway receives at 2 Mbit/s. One snapshot each of 800 other volumes gives it an update of about 4 MB,
which takes 16 s. A second gateway tries to write once per second. --control takes 10 snapshots.
Requires root, tc and nftables.
"""

import asyncio
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction
from large_catalog import encode_snapshot_creation, fill_catalog, get_limited_bytes, limit_receive_rate, run_commands

TIMEOUT = 60
PAYLOAD = b"x" * 4096


async def run_snapshots(cluster, names, snapshot_count):
    holder = await Connection.open_export(NBD_PORT, names[0])
    assert (await holder.send_request("write", 0, 4096, PAYLOAD)).error is None
    other = await Connection.open_export(NBD_PORT + 1, names[0])
    limit_receive_rate(cluster, "gateway-0", 2)
    run_commands(cluster, [encode_snapshot_creation(name, "nightly") for name in names[-snapshot_count:]])
    deadline = time.monotonic() + TIMEOUT
    while time.monotonic() < deadline:
        previous_bytes = get_limited_bytes()
        error = (await other.send_request("write", 0, 4096, PAYLOAD)).error
        if error is None:
            return False, f"the volume was taken from its live holder after {previous_bytes} received bytes"
        await asyncio.sleep(1)
        if get_limited_bytes() - previous_bytes < 20_000:
            holder_error = (await holder.send_request("write", 0, 4096, PAYLOAD)).error
            return holder_error is None, f"after {previous_bytes} received bytes: holder_error={holder_error}"
    return False, f"the update has not arrived after {TIMEOUT} s and {get_limited_bytes()} bytes"


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "512MiB", "--gateways", 2) as cluster:
        cluster.stop_process("gateway-0", 15)
        names = fill_catalog(cluster, 801, 30)
        cluster.extra_arguments["gateway-0"] = ["--threads", "1"]
        cluster.start_process("gateway-0")
        time.sleep(3)
        return asyncio.run(run_snapshots(cluster, names, 10 if is_control else 800))


run_reproduction(check_product)
