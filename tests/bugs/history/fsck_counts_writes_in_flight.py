"""Runs fsck under write load while one node is stopped and another's syncs take 1.5 s.

Expected: no block is below quorum. --control stops no node. Requires fio.
"""

import json
import os
import signal
import subprocess
import time

from disk_faults import delay_calls
from exports import MIB, open_export
from isolated_cluster import NBD_PORT, IsolatedCluster, run_reproduction


def check_product(is_control):
    os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"
    with IsolatedCluster("--nodes", 4, "--racks", 4, "--quota", "128MiB") as cluster:
        guest = open_export("quickstart")
        for index in range(32):
            guest.pwrite(b"a" * MIB, index * MIB)
        guest.shutdown()
        if not is_control:
            cluster.stop_process("node-1", signal.SIGTERM)
        command = f"fio --thread --name=load --ioengine=nbd --uri=nbd://127.0.0.1:{NBD_PORT}/quickstart --rw=randwrite"
        command += " --bssplit=4k/50:64k/40:1m/10 --iodepth=32 --rate_iops=200 --size=32m --time_based --runtime=500"
        command += " --continue_on_error=all"
        load, block_count = subprocess.Popen(command.split(), stdout=subprocess.DEVNULL), 0
        try:
            with delay_calls(cluster.processes["node-2"], "pwritev2,fdatasync", 1500):
                deadline = time.monotonic() + 30
                while not block_count and time.monotonic() < deadline:
                    report = json.loads(cluster.run_qblock("fsck", "--json", check=False, timeout=400).stdout)
                    block_count = report["below_quorum_count"]
            assert block_count or load.poll() is None, "fio exited early"
        finally:
            load.kill()
            load.wait()
    return not block_count, f"fsck reported {block_count} blocks below quorum"


run_reproduction(check_product)
