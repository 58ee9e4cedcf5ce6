"""`maintenance check` approves the stop of a controller although the other two cannot form a majority.

The two followers cannot reach each other, and the leader is stopped. --control leaves their link intact.
Expected (docs/operate.md): the check fails, or the first write to a volume succeeds after the stop. Requires root.
"""

import asyncio
import signal
import time

from async_nbd import Connection
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


async def write_first_page():
    connection = await Connection.open_export(NBD_PORT, "quickstart")
    return await asyncio.wait_for(connection.send_request("write", 0, 4096, b"x" * 4096), 150)


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--groups", 16) as cluster:
        time.sleep(3)
        controllers = cluster.get_json("status")["controllers"]
        leader = next(item["name"] for item in controllers if item["is_leader"])
        first, second = (item["name"] for item in controllers if not item["is_leader"])
        cluster.set_link_rules([] if is_control else [(first, second), (second, first)])
        time.sleep(30)
        for _ in range(5):
            check = cluster.run_qblock("maintenance", "check", "--host", leader, check=False)
            if not check.returncode:
                break
            time.sleep(1)
        print(f"health={cluster.get_json('status')['health']}; check:", check.stdout.strip(), check.stderr.strip())
        if check.returncode:
            assert "majority" in check.stderr and not is_control, check.stderr
            return True, "the check refused the stop"
        cluster.stop_process(leader, signal.SIGTERM)
        reply = asyncio.run(write_first_page())
        duration = reply.end_time - reply.start_time
        return not reply.error, f"after the approved stop, a write took {duration:.0f} s: {reply.error} {reply.message}"


run_reproduction(check_product)
