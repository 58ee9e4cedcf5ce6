"""A snapshot command at the start of a controller outage makes an attached volume unwritable for the whole outage.

The controllers are killed while `snapshot create` waits for the gateway; a gateway pause of 0.5 s widens that
interval, as a slow write would. The command may fail. Expected: the attached volume keeps accepting writes.
--control omits the snapshot command. Requires root and nftables.
"""

import asyncio
import signal

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


async def measure_write(cluster, is_control):
    connection = await Connection.open_export(NBD_PORT, "disk")
    assert not (await connection.send_request("write", 0, 65536, b"\x01" * 65536)).error
    # A catalog change restarts the gateway's long poll, which then stays open during the pause.
    cluster.run_qblock("volume", "create", "other", "--size", "1MiB")
    await asyncio.sleep(0.1)
    cluster.send_signal("gateway-0", signal.SIGSTOP)
    if not is_control:
        command = asyncio.create_task(
            asyncio.to_thread(cluster.run_qblock, "snapshot", "create", "disk@hourly", check=False)
        )
    await asyncio.sleep(0.5)
    for name in cluster.list_names("controller"):
        cluster.stop_process(name)
    cluster.send_signal("gateway-0", signal.SIGCONT)
    await asyncio.sleep(3)
    write = connection.send_request("write", 0, 4096, b"\x02" * 4096)
    await asyncio.wait([write], timeout=90)
    if not is_control:
        result = await command
        print(f"snapshot create exited with {result.returncode}: {result.stderr.strip()}")
    if not write.done():
        return False, "an overwrite on the attached volume is unanswered after 90 s"
    reply = write.result()
    seconds = reply.end_time - reply.start_time
    return (
        not reply.error and seconds < 30,
        f"an overwrite on the attached volume took {seconds:.2f} s, error={reply.error} {reply.message}",
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "256MiB") as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "64MiB")
        return asyncio.run(measure_write(cluster, is_control))


run_reproduction(check_product)
