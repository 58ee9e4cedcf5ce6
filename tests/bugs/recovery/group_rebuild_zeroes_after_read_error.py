#!/usr/bin/python3
"""Two members lose their disks. The survivor's reads of store.data fail with EIO only while `group rebuild` runs.

Expected (O17, B1): the command fails or keeps the blocks, so that they are readable once the errors have ended and the
command was repeated. --once fails only the first read of each thread. --control injects no error.
"""

import os
import subprocess
import sys
from collections import Counter

from doubtful_blocks import accept_losses
from local_cluster import (
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    time,
    wait_until,
    write_generation,
)

MIB_COUNT = 24
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def run_test():
    with LocalCluster("--quota", "96MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 30)
        cluster.erase_disks("node-1", "node-2")
        cluster.start_processes("node-1", "node-2")
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
            raise HarnessError("the groups did not lose their majority")
        time.sleep(2)
        trace_path = cluster.directory / "trace"
        command = ["strace", "-qq", "-f", "-p", str(cluster.get_pid("node-0")), "-o", trace_path]
        command += ["-P", cluster.directory / "node-0/data/store.data", "-e", "trace=pread64"]
        if not IS_CONTROL:
            command += ["-e", "inject=pread64:error=EIO" + (":when=1" if "--once" in sys.argv else "")]
        with subprocess.Popen(command) as tracer:
            try:
                time.sleep(1)
                if tracer.poll() is not None:
                    raise HarnessError(f"strace exited with {tracer.returncode}")
                print_progress("group rebuild:", cluster.run_command("group", "rebuild", "--yes", check=False).summary)
            finally:
                tracer.terminate()
        error_count = trace_path.read_text().count("(INJECTED)")
        cluster.kill_processes("node-0")
        cluster.start_processes("node-0")
        time.sleep(8)
        print_progress("repeated:", cluster.run_command("group", "rebuild", "--yes").summary)
        accept_losses(cluster)
        zero_count = Counter(read_generations(handle, MIB_COUNT))[0]
        if zero_count:
            return (
                f"{zero_count} of {16 * MIB_COUNT} blocks read as zeros after {error_count} transient read errors; "
                f"health={cluster.get_status()['health']}"
            )
    return None


run_scenario(run_test)
