#!/usr/bin/python3
"""The kernel refuses to extend the nodes' files although `statvfs` reports free space.

RLIMIT_FSIZE gives EFBIG, which the store handles like the EDQUOT of a user's disk quota and like ENOSPC.
Expected (S9, B5, S2): the limit acts as a smaller quota, so new blocks get ENOSPC and overwrites continue.
--control sets the same limit as the nodes' quota instead.
"""

import functools
import os
import resource
import subprocess
import time

from pressure_support import IS_CONTROL, MIB, LocalCluster, NbdError, run_test

LIMIT_BYTES, MAX_WARNING_COUNT, NAMES = 64 * MIB, 300, ["node-0", "node-1", "node-2"]
# The nodes inherit the ignored SIGXFSZ.
subprocess.run = functools.partial(subprocess.run, restore_signals=False)


def write_stripe(volume, index):
    start_time = time.monotonic()
    try:
        volume.write_bytes(index * MIB, os.urandom(MIB))
    except NbdError as error:
        print(f"index={index} failed after {time.monotonic() - start_time:.1f} s: {error}")
        return error.name


def test_refused_growth():
    with LocalCluster("--nodes", 3, "--quota", LIMIT_BYTES if IS_CONTROL else "256MiB") as cluster:
        for name in [] if IS_CONTROL else NAMES:
            resource.prlimit(cluster.get_pid(name), resource.RLIMIT_FSIZE, (LIMIT_BYTES, LIMIT_BYTES))
        volume = cluster.create_volume("guest", "1GiB")
        error = next(filter(None, (write_stripe(volume, index) for index in range(100))))
        overwrite_error = write_stripe(volume, 0)
        cluster.print_nodes()
        warning_count = (cluster.directory / "node-0/log").read_text().count("the filesystem is full")
        running_count = sum(bool(cluster.get_pid(name)) for name in NAMES)
    is_correct = (error, overwrite_error, running_count) == ("ENOSPC", None, 3) and warning_count < MAX_WARNING_COUNT
    return is_correct, f"error={error} overwrite_error={overwrite_error} running_count={running_count} warning_count={warning_count}"


run_test(test_refused_growth)
