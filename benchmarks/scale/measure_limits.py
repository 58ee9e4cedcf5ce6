#!/usr/bin/env python3
"""Measures one machine's TCP round trip and bandwidth to a peer, and its durable disk writes.

Run it on both machines at the same time, each with the other as PEER, or on a ring of machines.
"""

import argparse
import json
import mmap
import os
import random
import socket
import statistics
import struct
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing import Process

HEADER = struct.Struct("<I?")
MIB = 1 << 20
FILE_BYTES = 512 * MIB
DURATION_SECONDS = 1.5
CONNECT_TIMEOUT_SECONDS = 60


def serve_peer(listener: socket.socket) -> None:
    """Reads length-prefixed messages from one connection, and acknowledges those that ask for it."""
    connection, _ = listener.accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream = connection.makefile("rb")
    while header := stream.read(HEADER.size):
        size_bytes, needs_reply = HEADER.unpack(header)
        stream.read(size_bytes)
        if needs_reply:
            connection.sendall(b"\0")


def connect_to_peer(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def measure_latencies(operation: Callable[[], None]) -> list[float]:
    """Repeats `operation` for DURATION_SECONDS and returns each duration in milliseconds."""
    latencies = []
    end_time = time.perf_counter() + DURATION_SECONDS
    while (start_time := time.perf_counter()) < end_time:
        operation()
        latencies.append((time.perf_counter() - start_time) * 1e3)
    return latencies


def measure_medians(name: str, operation: Callable[[int], None]) -> dict[str, float]:
    return {
        f"{name}_{size_kib}k_p50_ms": statistics.median(
            measure_latencies(partial(operation, size_kib << 10))
        )
        for size_kib in (4, 64)
    }


def measure_network(connection: socket.socket) -> dict[str, float]:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    payload = os.urandom(MIB)

    def send_message(size_bytes: int, needs_reply: bool = True) -> None:
        connection.sendall(HEADER.pack(size_bytes, needs_reply) + payload[:size_bytes])
        if needs_reply:
            connection.recv(1)

    results = measure_medians("round_trip", send_message)
    # A peer that started later must finish its latency measurement before the link is saturated.
    time.sleep(DURATION_SECONDS)
    message_count = len(measure_latencies(lambda: send_message(MIB, needs_reply=False)))
    return results | {"network_megabytes_per_second": message_count * MIB / 1e6 / DURATION_SECONDS}


def measure_disk(directory: str) -> dict[str, float]:
    buffer = memoryview(mmap.mmap(-1, MIB))
    buffer[:] = os.urandom(MIB)
    with tempfile.NamedTemporaryFile(dir=directory) as file:
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
        for offset in range(0, FILE_BYTES, MIB):
            os.pwrite(descriptor, buffer, offset)

        def overwrite_range(size_bytes: int = MIB) -> None:
            os.pwrite(descriptor, buffer[:size_bytes], random.randrange(0, FILE_BYTES, size_bytes))

        results = measure_medians("durable_write", overwrite_range)
        with ThreadPoolExecutor() as pool:
            write_count = sum(map(len, pool.map(measure_latencies, [overwrite_range] * 4)))
        os.close(descriptor)
    return results | {"disk_megabytes_per_second": write_count * MIB / 1e6 / DURATION_SECONDS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", help="host name of the peer")
    parser.add_argument("directory", help="directory on the disk to measure")
    parser.add_argument("--port", type=int, default=7099)
    arguments = parser.parse_args()
    server = Process(
        target=serve_peer, args=[socket.create_server(("", arguments.port))], daemon=True
    )
    server.start()
    with connect_to_peer((arguments.peer, arguments.port)) as connection:
        results = measure_network(connection)
    server.join()
    print(json.dumps(results | measure_disk(arguments.directory)))


if __name__ == "__main__":
    main()
