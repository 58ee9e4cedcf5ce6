#!/usr/bin/env python3
"""The disks of two followers hang, so nothing commits. Eight clients must still open and read a snapshot.

--control: those controllers are paused instead.
"""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_opens():
    with LocalCluster(gateway_count=1) as cluster:
        cluster.open_export(0, "quickstart").pwrite(b"x", 0)
        cluster.run_qblock("snapshot", "create", "quickstart@v1")
        controllers = json.loads(cluster.run_qblock("controller", "list", "--json").stdout)
        for name in [item["name"] for item in controllers if not item["is_leader"]]:
            if IS_CONTROL:
                cluster.send_signal(name, signal.SIGSTOP)
                continue
            command = f"strace -f -qq -o /dev/null -p {cluster.get_process_id(name)} -e trace=fsync,fdatasync"
            cluster.clients.append(
                subprocess.Popen([*command.split(), "-e", "inject=fsync,fdatasync:delay_enter=200s"])
            )
        time.sleep(5)

        def read_snapshot(_):
            start_time = time.monotonic()
            try:
                is_read = cluster.open_export(0, "quickstart@v1").pread(1, 0) == b"x"
            except nbd.Error:
                is_read = False
            return round(time.monotonic() - start_time), is_read

        results = sorted(ThreadPoolExecutor(8).map(read_snapshot, range(8)))
        return not all(is_read for _, is_read in results), f"(seconds, is_read)={results}"


run_test(test_opens)
