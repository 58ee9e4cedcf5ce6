#!/usr/bin/python3
"""Measures a takeover from a paused gateway while one group of the volume has no majority.

It then resumes that gateway, and checks that the old guest overwrites nothing. QBLOCK names the executable.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import nbd

BLOCK_BYTES, PAGE_BYTES, VOLUME_BYTES = 1 << 16, 1 << 12, 1 << 36
SAMPLE_COUNT = 32


def run_qblock(cluster: Path, *arguments: str) -> Any:
    command = [os.environ["QBLOCK"], "--cluster", str(cluster), "--json", *arguments]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout or "null")


def send_signal(cluster: Path, process_name: str, signal_number: signal.Signals) -> None:
    os.kill(int((cluster / process_name / "pid").read_text().split()[0]), signal_number)


def open_guest(cluster: Path, volume: str, gateway_index: int, nbd_port: int) -> nbd.NBD:
    """The volume `id` is opened with a new attachment ID, and any other by its bare name."""
    export_name = volume
    if volume == "id":
        arguments = ["volume", "attach", volume, "--gateway", f"gateway-{gateway_index}", "--force"]
        export_name = run_qblock(cluster, *arguments)["export_name"]
    guest = nbd.NBD()
    guest.connect_uri(f"nbd://127.0.0.1:{nbd_port + gateway_index}/{export_name}")
    return guest


def measure_takeover(cluster: Path, volume: str, nbd_port: int) -> None:
    def list_members(offset: int) -> list[str]:
        arguments = ["block", "locate", volume, str(offset // BLOCK_BYTES)]
        return run_qblock(cluster, *arguments)["replica_set"]

    run_qblock(cluster, "volume", "create", volume, "--size", str(VOLUME_BYTES))
    old_guest = open_guest(cluster, volume, 0, nbd_port)
    offsets = range(0, VOLUME_BYTES, VOLUME_BYTES // SAMPLE_COUNT)
    for offset in offsets:
        old_guest.pwrite(b"\1" * PAGE_BYTES, offset)
    killed_names = set(list_members(0)[:2])
    available_offsets = [it for it in offsets if not killed_names <= set(list_members(it))]
    for name in killed_names:
        send_signal(cluster, name, signal.SIGKILL)
    send_signal(cluster, "gateway-0", signal.SIGSTOP)
    stale_data = nbd.Buffer.from_bytearray(bytearray(b"\3" * PAGE_BYTES))
    cookies = [old_guest.aio_pwrite(stale_data, offset) for offset in available_offsets]

    start_time = time.monotonic()
    guest = open_guest(cluster, volume, 1, nbd_port)
    open_seconds = time.monotonic() - start_time
    guest.pwrite(b"\2" * PAGE_BYTES, available_offsets[0])
    write_seconds = time.monotonic() - start_time
    for offset in available_offsets[1:]:
        guest.pwrite(b"\2" * PAGE_BYTES, offset)
    print(
        f"{volume}: open after {open_seconds:.1f} s, first write after {write_seconds:.1f} s, "
        f"{len(available_offsets)} writes after {time.monotonic() - start_time:.1f} s",
        flush=True,
    )

    send_signal(cluster, "gateway-0", signal.SIGCONT)
    for cookie in cookies:
        try:
            while not old_guest.aio_command_completed(cookie):
                old_guest.poll(-1)
        except nbd.Error:
            continue
        raise AssertionError(f"the old guest of volume={volume} has written after the takeover")
    for name in killed_names:
        run_qblock(cluster, "cluster", "start-process", name)
    for offset in offsets:
        expected = (b"\2" if offset in available_offsets else b"\1") * PAGE_BYTES
        assert guest.pread(PAGE_BYTES, offset) == expected, f"volume={volume} offset={offset}"
    guest.pwrite(b"\2" * PAGE_BYTES, 0)
    guest.shutdown()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=600)
    parser.add_argument("--quota", default="64MiB")
    parser.add_argument("--nbd-port", type=int, default=10809)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        cluster = Path(directory, "cluster")
        arguments = f"--nodes {options.nodes} --quota {options.quota} --nbd-port {options.nbd_port}"
        try:
            run_qblock(cluster, "cluster", "up", "--detach", "--gateways", "2", *arguments.split())
            for volume in ("id", "bare"):
                measure_takeover(cluster, volume, options.nbd_port)
        finally:
            run_qblock(cluster, "cluster", "down")


if __name__ == "__main__":
    main()
