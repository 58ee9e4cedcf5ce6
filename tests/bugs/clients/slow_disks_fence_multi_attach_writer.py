#!/usr/bin/env python3
"""The syncs of two of three nodes hang for up to 20 s, while two guests write to a multi-attach volume. No partition.

Expected (L1, N5): both writes succeed. --control: the second guest is idle.
"""

import os
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test

os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def test_slow_disks():
    with LocalCluster(quota="64MiB") as cluster:
        cluster.run_qblock("volume", "create", "shared", "--size", "64M", "--multi-attach")
        holder, other = cluster.start_qemu(0, "shared"), cluster.start_qemu(1, "shared")
        other.check_command("write 1M 4k")
        holder.check_command("write 0 4k")
        calls = "fdatasync,fsync"
        command = ["strace", "-qqf", "-o/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=20s"]
        tracer = subprocess.Popen(command + [f"-p{cluster.get_process_id(f'node-{index}')}" for index in (0, 1)])
        time.sleep(1)
        holder.process.stdin.write(b"write 0 4k\n")
        time.sleep(0.3)
        if not IS_CONTROL:
            other.process.stdin.write(b"write 1M 4k\n")
        time.sleep(25)
        tracer.terminate()
        output = holder.read_output(60).splitlines()[0]
        return "failed" in output, f"the holder's write: {output}"


run_test(test_slow_disks)
