"""`maintenance check` approves a node's stop although a gateway with a running guest cannot reach another member.

The link between gateway-0 and node-1 has been down for 30 s under load. Expected (docs/operate.md): the check
fails, or the guest sees no error after the stop. --control leaves the link intact. Requires root.
"""

import asyncio
import signal
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


async def write_across_stop(cluster, is_control):
    connection = await Connection.open_export(NBD_PORT, "quickstart")
    assert not (await connection.send_request("write", 0, 4096, b"x" * 4096)).error
    await asyncio.sleep(1)
    if not is_control:
        cluster.set_link_rules([("gateway-0", "node-1"), ("node-1", "gateway-0")])
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        assert not (await connection.send_request("write", 0, 4096, b"x" * 4096)).error
        await asyncio.sleep(0.1)
    check, status = (
        cluster.run_qblock("maintenance", "check", "--host", "node-0", check=False),
        cluster.get_json("status"),
    )
    print(f"health={status['health']} {status['reasons']}; check:", check.stdout.strip(), check.stderr.strip())
    if check.returncode:
        assert not is_control, check.stderr
        return True, "the check refused the stop"
    cluster.stop_process("node-0", signal.SIGTERM)
    reply = await asyncio.wait_for(connection.send_request("write", 0, 4096, b"y" * 4096), 150)
    duration = reply.end_time - reply.start_time
    return not reply.error, f"after the approved stop, a write took {duration:.0f} s: {reply.error} {reply.message}"


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--groups", 16) as cluster:
        return asyncio.run(write_across_stop(cluster, is_control))


run_reproduction(check_product)
