"""After a gateway's crash beside one down node, requests for unwritten blocks succeed however many floors they need.

One of three nodes is down, and the gateway that has written all volumes is killed and restarted. Each of 160 guests
then trims an unwritten range, as `fstrim` does. That takes 25,600 absence floors, of which a node stores 16,384. If a merge
took a request for each group, the other trims would get EIO. One down node must not affect I/O.

--control stops the gateway with SIGTERM.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from guest_requests import describe_failure, write_stripes
from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, print_progress, wait_until

VOLUME_COUNT, TRIM_BYTES, TIMEOUT_SECONDS = 160, 160 * MIB, 60


def list_failures():
    with Cluster(quota="32M", group_count=16384) as cluster:
        cluster.start_all_processes()

        def create_volume(index):
            cluster.run_qblock("volume", "create", f"v{index}", "--size", MIB + TRIM_BYTES)
            export_name = cluster.get_json("volume", "attach", f"v{index}", "--gateway", "gateway-0")["export_name"]
            handle = cluster.open_export(export_name)
            write_stripes(handle, [0])
            return export_name, handle

        with ThreadPoolExecutor(8) as executor:
            exports = dict(executor.map(create_volume, range(VOLUME_COUNT)))
        cluster.stop_process("node-0", signal.SIGKILL)
        assert wait_until(lambda: cluster.get_health()[0] == "degraded", 60), cluster.get_health()
        cluster.stop_process("gateway-0", signal.SIGTERM if "--control" in sys.argv else signal.SIGKILL)
        cluster.start_process("gateway-0")
        assert wait_until(lambda: cluster.read_log("gateway-0").count("serving NBD") == 2, 60)
        handles = [cluster.open_export(export_name) for export_name in exports]
        print_progress("the trims start")
        cookies = [handle.aio_trim(TRIM_BYTES, MIB) for handle in handles]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        failure_count = sum(
            bool(describe_failure(handle, cookie, max(deadline - time.monotonic(), 0.001)))
            for handle, cookie in zip(handles, cookies)
        )
        return [f"{failure_count} trims did not succeed within {TIMEOUT_SECONDS} s"] if failure_count else []


run_repeatedly(list_failures, run_count=3)
