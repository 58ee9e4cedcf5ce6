"""An 8 KiB write that lacks space is half applied and gets EIO instead of ENOSPC.

node-2 is full and lacks the odd blocks, which were written during its outage. node-0 then becomes silent, as
after a power loss. Each write spans an even and an odd block. docs/guarantees.md promises ENOSPC for this case,
with nothing changed. --control kills node-0 instead, which closes its connections. Requires root and nftables.
"""

import asyncio
import signal
from collections import Counter

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

BLOCK_BYTES, BLOCK_COUNT, WRITE_COUNT = 65536, 1120, 64
OLD_BYTE, NEW_BYTE = 1, 2


async def write_blocks(connection, indexes):
    for index in indexes:
        reply = await connection.send_request(
            "write", index * BLOCK_BYTES, BLOCK_BYTES, bytes([OLD_BYTE]) * BLOCK_BYTES
        )
        assert not reply.error, reply.message


async def overwrite_boundaries(cluster, is_control):
    connection = await Connection.open_export(NBD_PORT, "quickstart")
    await write_blocks(connection, range(0, BLOCK_COUNT, 2))
    await asyncio.sleep(2)
    cluster.stop_process("node-2")
    await write_blocks(connection, range(1, BLOCK_COUNT, 2))
    cluster.run_qblock("node", "set-quota", "node-2", "48MiB")
    cluster.start_process("node-2")
    await asyncio.sleep(10)
    print("blocks that node-2 lacks:", cluster.get_json("fsck")["under_replicated_count"])
    assert not (await connection.send_request("write", 0, 4096, bytes([OLD_BYTE]) * 4096)).error
    cluster.send_signal("node-0", signal.SIGKILL if is_control else signal.SIGSTOP)
    await asyncio.sleep(0.2)
    offsets = [index * BLOCK_BYTES - 4096 for index in range(1, BLOCK_COUNT, 2)][-WRITE_COUNT:]
    writes = await asyncio.wait_for(
        asyncio.gather(
            *(connection.send_request("write", offset, 8192, bytes([NEW_BYTE]) * 8192) for offset in offsets)
        ),
        150,
    )
    reads = await asyncio.wait_for(
        asyncio.gather(*(connection.send_request("read", offset, 8192) for offset in offsets)), 150
    )
    outcomes = Counter((write.error, read.data[0], read.data[-1]) for write, read in zip(writes, reads))
    print("first error:", next((write.message for write in writes if write.error), None))
    is_correct = set(outcomes) <= {(None, NEW_BYTE, NEW_BYTE), ("ENOSPC", OLD_BYTE, OLD_BYTE)}
    return (
        is_correct,
        f"writes by (error, first half, second half), where {OLD_BYTE} is old and {NEW_BYTE} is new: {dict(outcomes)}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "128MiB") as cluster:
        return asyncio.run(overwrite_boundaries(cluster, is_control))


run_reproduction(check_product)
