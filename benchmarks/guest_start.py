#!/usr/bin/env python3
"""Measures the time in which many guests open their volumes and write, by bare name and by attachment ID.

Each guest negotiates as QEMU does, writes 4 KiB, and reads it back. QBLOCK names the executable.
"""

import argparse
import asyncio
import json
import os
import resource
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OPTION_GO, OPTION_STRUCTURED_REPLY, OPTION_SET_META_CONTEXT = 7, 8, 10
REPLY_ACK, REPLY_ERROR_BIT, INFO_BLOCK_SIZE = 1, 1 << 31, 3
COMMAND_READ, COMMAND_WRITE, COMMAND_DISCONNECT = 0, 1, 2
REQUEST_MAGIC, SIMPLE_REPLY_MAGIC, CHUNK_OFFSET_DATA = 0x25609513, 0x67446698, 1
PAGE_BYTES = 4096


def run_qblock(cluster: Path, *arguments: str) -> str:
    command = [os.environ["QBLOCK"], "--cluster", str(cluster), *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def encode_string(text: str) -> bytes:
    return struct.pack(">I", len(text.encode())) + text.encode()


def encode_request(command: int, length: int) -> bytes:
    return struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 1, 0, length)


async def start_guest(port: int, export_name: str) -> tuple[float, asyncio.StreamWriter]:
    """Returns the seconds until the write was read back, and the open connection."""
    start_time, data = time.monotonic(), os.urandom(PAGE_BYTES)
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    await reader.readexactly(18)
    writer.write(struct.pack(">I", 3))
    name = encode_string(export_name)
    for option, payload in [
        (OPTION_STRUCTURED_REPLY, b""),
        (OPTION_SET_META_CONTEXT, name + struct.pack(">I", 1) + encode_string("base:allocation")),
        (OPTION_GO, name + struct.pack(">HH", 1, INFO_BLOCK_SIZE)),
    ]:
        writer.write(b"IHAVEOPT" + struct.pack(">II", option, len(payload)) + payload)
        reply_type = None
        while reply_type != REPLY_ACK:
            reply_type, length = struct.unpack(">12xII", await reader.readexactly(20))
            message = await reader.readexactly(length)
            assert not reply_type & REPLY_ERROR_BIT, f"export_name={export_name} message={message}"
    writer.write(encode_request(COMMAND_WRITE, PAGE_BYTES) + data)
    reply = struct.unpack(">II8x", await reader.readexactly(16))
    assert reply == (SIMPLE_REPLY_MAGIC, 0), f"the write to export_name={export_name} has failed"
    writer.write(encode_request(COMMAND_READ, PAGE_BYTES))
    chunk_type, length = struct.unpack(">6xH8xI", await reader.readexactly(20))
    assert (chunk_type, (await reader.readexactly(length))[8:]) == (CHUNK_OFFSET_DATA, data), (
        export_name
    )
    return time.monotonic() - start_time, writer


async def measure_start(label: str, exports: list[tuple[int, str]]) -> None:
    results = await asyncio.gather(*(start_guest(port, name) for port, name in exports))
    durations = sorted(duration for duration, _ in results)
    print(
        f"{label}: median {durations[len(durations) // 2]:.1f} s, slowest {durations[-1]:.1f} s",
        flush=True,
    )
    for _, writer in results:
        writer.write(encode_request(COMMAND_DISCONNECT, 0))
        writer.close()
        await writer.wait_closed()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--guests", type=int, default=3000)
    parser.add_argument("--gateways", type=int, default=4)
    parser.add_argument("--nbd-port", type=int, default=10809)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, ThreadPoolExecutor(16) as pool:
        cluster, indexes = Path(directory, "cluster"), range(options.guests)

        def create_volume(index: int) -> tuple[int, str]:
            run_qblock(cluster, "volume", "create", f"guest-{index}", "--size", "1GiB")
            return options.nbd_port + index % options.gateways, f"guest-{index}"

        def attach_volume(index: int) -> tuple[int, str]:
            gateway_index = index % options.gateways
            arguments = [
                "volume",
                "attach",
                f"guest-{index}",
                "--gateway",
                f"gateway-{gateway_index}",
                "--json",
            ]
            return options.nbd_port + gateway_index, json.loads(run_qblock(cluster, *arguments))[
                "export_name"
            ]

        arguments = (
            f"--nodes 6 --quota 256MiB --gateways {options.gateways} --nbd-port {options.nbd_port}"
        )
        run_qblock(cluster, "cluster", "up", "--detach", *arguments.split())
        try:
            asyncio.run(measure_start("bare names", list(pool.map(create_volume, indexes))))
            asyncio.run(measure_start("attachment IDs", list(pool.map(attach_volume, indexes))))
        finally:
            run_qblock(cluster, "cluster", "down")


if __name__ == "__main__":
    main()
