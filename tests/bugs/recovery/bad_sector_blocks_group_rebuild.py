#!/usr/bin/python3
"""Two members lose their disks, and one block of the survivor is on a permanently unreadable sector (x86-64 only).

Expected: the rebuild succeeds, all other blocks are intact, and so is that one once its sector is readable again.
--control has no bad sector.
"""

import ctypes
import os
import struct
import subprocess

from doubtful_blocks import accept_losses
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    create_block,
    print_progress,
    read_generations,
    run_scenario,
    time,
    wait_until,
    write_generation,
)

MIB_COUNT = 24
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def install_read_error(offset):
    """Make each `pread64` of this process and its children fail with EIO if it starts in the block at `offset`."""
    instructions = [
        (0x20, 0, 0, 0),  # load the system call's number
        (0x15, 0, 4, 17),  # pread64
        (0x20, 0, 0, 40),  # load its offset
        (0x35, 0, 2, offset),
        (0x35, 1, 0, offset + BLOCK_BYTES),
        (0x06, 0, 0, 0x50005),  # EIO
        (0x06, 0, 0, 0x7FFF0000),  # allow
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *values) for values in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None)
    if libc.prctl(38, 1, 0, 0, 0) or libc.prctl(22, 2, program, 0, 0):
        raise HarnessError("cannot install the seccomp filter")


def run_test():
    with LocalCluster("--quota", "96MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 30)
        time.sleep(22)  # The log returns the slots that it has borrowed.
        cluster.kill_processes("node-0")
        offset = (cluster.directory / "node-0/data/store.data").read_bytes().rfind(create_block(100, 1))
        if offset < 0:
            raise HarnessError("block_index=100 is not in store.data")
        subprocess.run(
            cluster.format_command("cluster", "start-process", "node-0"),
            preexec_fn=None if IS_CONTROL else lambda: install_read_error(offset),
            check=True,
        )
        cluster.erase_disks("node-1", "node-2")
        cluster.start_processes("node-1", "node-2")
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
            raise HarnessError("the groups did not lose their majority")
        for _ in range(4):
            time.sleep(2)
            result = cluster.run_command("group", "rebuild", "--yes", check=False)
            print_progress("group rebuild:", result.summary)
            if not result.returncode:
                break
        else:
            return f"one bad sector blocks the rebuild: {result.summary}"
        accept_losses(cluster)
        for block_index in range(16 * MIB_COUNT):
            if block_index != 100 and handle.pread(BLOCK_BYTES, block_index * BLOCK_BYTES) != create_block(block_index, 1):
                return f"block_index={block_index} has changed"
        cluster.kill_processes("node-0")
        cluster.start_processes("node-0")
        return None if set(read_generations(handle, MIB_COUNT)) == {1} else "the block is lost although it is readable again"


run_scenario(run_test)
