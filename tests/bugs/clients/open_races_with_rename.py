#!/usr/bin/env python3
"""A connection and a rename, revert or deletion without --force both succeed if they overlap.

No fault. A client connects to a volume while the command runs, and stays connected until after the
command has ended. One of the two must fail. (A connection that follows a revert must be writable.)
After a rename, a new volume takes the old name: the client then uses another volume than its export
name denotes, and a reconnection to that name, as QEMU's after a gateway restart, switches its disk.

--revert and --delete select the command. --control connects before the command starts.
"""

import os
import random
import subprocess
import sys
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, run_test, try_write

ATTEMPT_COUNT = 60 if IS_CONTROL else 400


def try_open(cluster, name):
    try:
        return cluster.open_export(0, name)
    except nbd.Error:
        return None


def test_open_race():
    with LocalCluster(gateway_count=1) as cluster:
        delay_seconds = 0.02
        for index in range(ATTEMPT_COUNT):
            name = f"desktop-{index}"
            cluster.run_qblock("volume", "create", name, "--size", "1MiB")
            arguments = ["volume", "rename", name, f"archive-{index}"]
            if "--delete" in sys.argv:
                arguments = ["volume", "delete", name, "--yes"]
            if "--revert" in sys.argv:
                cluster.run_qblock("snapshot", "create", f"{name}@base")
                arguments = ["snapshot", "revert", f"{name}@base", "--yes"]
            handle = try_open(cluster, name) if IS_CONTROL else None
            command = subprocess.Popen(
                [os.environ["QBLOCK"], *arguments, "--cluster", cluster.directory],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            if not IS_CONTROL:
                time.sleep(delay_seconds * random.uniform(0.8, 1.2))
                handle = try_open(cluster, name)
            is_applied = command.wait() == 0
            # Moves the connection towards the instant of the command's commit.
            delay_seconds *= 0.9 if is_applied else 1.1
            if not (is_applied and handle):
                continue
            error = try_write(handle, b"\xaa" * 4096, 0)
            if arguments[1] == "revert" and error is None:
                continue
            description = f"attempt {index}: the connection and `{' '.join(arguments)}` both succeeded; write: {error or 'succeeded'}"
            if arguments[1] == "rename":
                cluster.run_qblock("volume", "create", name, "--size", "1MiB")
                value = cluster.open_export(0, name).pread(4096, 0)[0]
                description += f"; after `volume create {name}`, a reconnection reads {value:#x} instead of 0xaa"
            return True, description
        return False, f"no overlap in {ATTEMPT_COUNT} attempts"


run_test(test_open_race)
