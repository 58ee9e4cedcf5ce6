"""With one member full, a clean stop of another under load gives 8 KiB writes EIO for lack of space. Depends on timing.

node-2 is full and lacks the odd blocks. Each write spans an even and an odd block. node-0 gets SIGTERM, which
`maintenance check` must refuse. Expected (B5): each write succeeds, or gets ENOSPC and changes nothing.
--control stops node-0 before the writes. Requires root.
"""

import asyncio
import itertools
import signal
from collections import Counter

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction

BLOCK_BYTES, BLOCK_COUNT, WRITE_COUNT = 65536, 1120, 256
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
    check = cluster.run_qblock("maintenance", "check", "--host", "node-0", check=False)
    print((check.stdout + check.stderr).strip())
    if not check.returncode:
        return False, "`maintenance check` approves the stop of node-0 while the full node-2 lacks copies"
    if is_control:
        cluster.stop_process("node-0", signal.SIGTERM)
    failures = []

    async def overwrite_until_error(offset):
        for generation in itertools.count(NEW_BYTE):
            value = generation % 250 + NEW_BYTE
            reply = await connection.send_request("write", offset, 8192, bytes([value]) * 8192)
            if reply.error:
                return failures.append((offset, value, reply))

    offsets = [index * BLOCK_BYTES - 4096 for index in range(1, BLOCK_COUNT, 2)][-WRITE_COUNT:]
    writers = asyncio.gather(*map(overwrite_until_error, offsets))
    await asyncio.sleep(2)
    if not is_control:
        await asyncio.to_thread(cluster.stop_process, "node-0", signal.SIGTERM)
    await asyncio.wait([writers], timeout=100)
    writers.add_done_callback(lambda future: future.exception())
    writers.cancel()
    outcomes = Counter()
    for offset, value, reply in list(failures):
        data = (await connection.send_request("read", offset, 8192)).data
        outcomes[reply.error, data[0] == value, data[-1] == value] += 1
    print({reply.error: reply.message for _, _, reply in failures})
    is_correct = set(outcomes) <= {("ENOSPC", False, False)}
    return is_correct, f"failed writes by (error, is first half new, is second half new): {dict(outcomes)}"


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "128MiB") as cluster:
        return asyncio.run(overwrite_boundaries(cluster, is_control))


run_reproduction(check_product)
