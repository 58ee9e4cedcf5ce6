#!/usr/bin/python3
"""A snapshot is taken during a large trim while the record table is full, so the trim waits (a known issue).

Expected (S2): reads of that volume and overwrites of others continue, and deleting the snapshot ends the trim.
A node is killed before the deletion; --control leaves it running. The snapshot can miss the trim (is_trim_done=True).
With --slow-trim, the disks are slower, and stay so until the snapshot ends, which must succeed.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from pressure_support import IS_CONTROL, MIB, LocalCluster, NbdError, fill_volume, run_test

TRIM_BYTES = 96 * MIB
IS_TRIM_SLOW = "--slow-trim" in sys.argv
os.environ["QBLOCK_DISK_BACKEND"] = "thread_pool"


def fill_cluster(cluster):
    fill_volume(cluster.create_volume("image", "1GiB"))
    cluster.run_command("snapshot", "create", "image@golden")
    for index in range(200):
        cluster.run_command("volume", "clone", "image@golden", f"clone-{index}")
        try:
            cluster.open_volume(f"clone-{index}").trim_bytes(0, 8 * MIB)
        except NbdError as error:
            return print(f"clone-{index}: {error}")
    raise RuntimeError("the trims of 200 clones have not filled the record table")


def test_trim():
    executor, failures = ThreadPoolExecutor(8), []

    def check_request(label, future, timeout=10):
        start_time = time.monotonic()
        error = future.exception() if wait([future], timeout).done else f"no reply in {timeout} s"
        print(f"{label}: error={error} after {time.monotonic() - start_time:.1f} s")
        if error:
            failures.append(f"{label}: {error}")

    with LocalCluster("--nodes", 3, "--quota", "144MiB") as cluster:
        writer, reader = cluster.create_volume("guest", "1GiB"), cluster.open_volume("guest")
        other = cluster.open_volume("quickstart")
        fill_volume(other, end_offset=2 * MIB)
        fill_volume(writer, end_offset=TRIM_BYTES + MIB)
        fill_cluster(cluster)
        calls = "pwrite64,pwritev,pwritev2,fdatasync"
        command = ["strace", "-qq", "-f", "-o", "/dev/null", "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={800 if IS_TRIM_SLOW else 200}ms"]
        tracer = subprocess.Popen(command + [f"-p{cluster.get_pid(f'node-{index}')}" for index in range(3)])
        time.sleep(1)
        trim = executor.submit(writer.trim_bytes, 0, TRIM_BYTES)
        time.sleep(0.1)
        snapshot = executor.submit(cluster.run_command, "snapshot", "create", "guest@backup")
        # The snapshot waits for a trim that would lack rows, and the tracer slows that trim.
        wait([snapshot], None if IS_TRIM_SLOW else 5)
        tracer.terminate()
        if error := snapshot.exception():
            return False, f"the snapshot was refused with all nodes up: {str(error).strip()!r}"
        wait([trim], 8)
        print(f"is_trim_done={trim.done()}")
        check_request("4 KiB read outside the trim", executor.submit(reader.read_bytes, TRIM_BYTES, 4096))
        check_request("1 MiB read outside the trim", executor.submit(cluster.open_volume("guest").read_bytes, TRIM_BYTES, MIB))
        check_request("other volume's overwrite", executor.submit(other.write_bytes, 0, os.urandom(MIB)))
        check_request("other volume's trim", executor.submit(cluster.open_volume("quickstart").trim_bytes, MIB, MIB))
        if not IS_CONTROL:
            cluster.kill_process("node-2")
            time.sleep(6)
        cluster.run_command("snapshot", "delete", "guest@backup", "--yes")
        check_request("large trim", trim, 70)
        if not trim.done() and not IS_CONTROL:
            cluster.start_process("node-2")
            print(f"after the start of node-2: is_trim_done={bool(wait([trim], 10).done)}")
    return not failures, str(failures)


run_test(test_trim)
