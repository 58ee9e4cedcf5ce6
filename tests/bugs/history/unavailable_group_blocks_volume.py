"""Reads that wait for a group without a majority block the reads of all other groups of the volume.

Two of six nodes are killed. One connection sends 24 reads of 1 MiB to stripes without a majority. Another
then reads 4 KiB of a stripe whose three members are all running. Expected: that read succeeds promptly, and
every other read fails after about 60 s. --control sends 4 reads instead of 24. Requires root and nftables.
"""

import asyncio
import json

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

MIB = 1 << 20
STRIPE_COUNT = 48
KILLED_NODES = ["node-0", "node-1"]


async def measure_reads(cluster, read_count):
    connection = await Connection.open_export(NBD_PORT, "disk")
    killed_counts = []
    for index in range(STRIPE_COUNT):
        assert not (await connection.send_request("write", index * MIB, MIB, b"\x07" * MIB)).error
        members = json.dumps(cluster.get_json("block", "locate", "disk", str(index * 16))["replica_set"])
        killed_counts.append(sum(f'"{node}"' in members for node in KILLED_NODES))
    unavailable_indexes = [index for index, count in enumerate(killed_counts) if count == 2]
    assert unavailable_indexes, f"no stripe has both of {KILLED_NODES}"
    other_connection = await Connection.open_export(NBD_PORT, "disk")
    for node in KILLED_NODES:
        cluster.stop_process(node)
    reads = [
        connection.send_request("read", index * MIB, MIB) for index in (unavailable_indexes * read_count)[:read_count]
    ]
    await asyncio.sleep(1)
    healthy_read = other_connection.send_request("read", killed_counts.index(0) * MIB, 4096)
    await asyncio.wait([*reads, healthy_read], timeout=80)
    unanswered_count = sum(not read.done() for read in reads)
    summary = f"{unanswered_count} of {read_count} reads without a quorum are unanswered after 80 s"
    if not healthy_read.done():
        return False, f"the read of a block with three running members is unanswered after 80 s; {summary}"
    reply = healthy_read.result()
    seconds = reply.end_time - reply.start_time
    is_correct = reply.data == b"\x07" * 4096 and seconds < 15 and unanswered_count == 0
    return (
        is_correct,
        f"the read of a block with three running members took {seconds:.2f} s, error={reply.error}; {summary}",
    )


def check_product(is_control):
    with IsolatedCluster("--quota", "256MiB") as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", f"{STRIPE_COUNT}MiB")
        return asyncio.run(measure_reads(cluster, 4 if is_control else 24))


run_reproduction(check_product)
