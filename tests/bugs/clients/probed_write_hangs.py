#!/usr/bin/env python3
"""A TCP write that awaits a probe while the gateway's shared NBD memory is exhausted never starts.

No fault. One client has two TCP connections to `quickstart` (multi-conn). Three other connections
queue 60 MiB each on a rate-limited volume. The older TCP connection then writes 1 MiB. The limit
is removed, and the other connections finish and close. The write must be answered. Its client then
closes, and a new connection must be able to read the acknowledged data in that range.

--control uses the Unix socket, which needs no probe.
"""

import os
import time

import nbd
from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 20))


def wait_for_command(handle, cookie, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(100)
    return True


def poll_handles(handles, duration_seconds):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline and any(handle.aio_in_flight() for handle in handles):
        for handle in handles:
            if handle.aio_in_flight():
                handle.poll(1)


def test_probed_write():
    with LocalCluster(gateway_count=1) as cluster:
        cluster.run_qblock("volume", "create", "busy", "--size", "64MiB")
        cluster.run_qblock("volume", "set", "busy", "--max-bandwidth", "1MiB")
        tcp_uri = f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart"
        older, newer = nbd.NBD(), nbd.NBD()
        for handle in (older, newer):
            handle.connect_uri(cluster.get_uri(0, "quickstart") if IS_CONTROL else tcp_uri)
        older.pwrite(b"\1" * MIB, 0)
        newer.pwrite(b"\2" * MIB, 8 * MIB)

        busy_handles = [cluster.open_export(0, "busy") for _ in range(3)]
        for handle in busy_handles:
            for index in range(30):
                handle.aio_pread(nbd.Buffer(2 * MIB), index * 2 * MIB)
        poll_handles(busy_handles, 1)
        cookie = older.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\1" * MIB)), 0)
        poll_handles([older], 1)
        cluster.run_qblock("volume", "set", "busy", "--max-bandwidth", "0")
        poll_handles(busy_handles, 30)
        for handle in busy_handles:
            if handle.aio_in_flight():
                raise RuntimeError("the reads of volume busy did not finish")
            handle.shutdown()

        is_written = wait_for_command(older, cookie, TIMEOUT_SECONDS)
        del older, newer, handle
        reader = cluster.open_export(0, "quickstart")
        is_read = wait_for_command(reader, reader.aio_pread(nbd.Buffer(4096), 0), TIMEOUT_SECONDS)
        return (
            not (is_written and is_read),
            f"on an idle, healthy cluster, within {TIMEOUT_SECONDS} s each: write answered={is_written}; "
            f"read of that range on a new connection answered={is_read}",
        )


run_test(test_probed_write)
