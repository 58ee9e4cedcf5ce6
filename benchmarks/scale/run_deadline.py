#!/usr/bin/env python3
"""Runs one host's part of a render deadline on a new cluster. Run it on all hosts at once.

Guests write new blocks until the cluster is full, keep trying, trim, and write again. Each read is
verified. The hosts coordinate through empty marker volumes, and none waits for another once the
load has started. RESULT_DIRECTORY receives the input of `summarize_deadline.py`. The exit status is
1 if a request got wrong data, no reply, or another error than ENOSPC.
"""

import argparse
import asyncio
import json
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from deadline_load import Guest, Recorder, run_probe, send_bursts
from nbd_connection import OPTION_GO, Connection, has_export, negotiate_export
from sample_status import fetch_status
from verified_volume import VerifiedVolume

VOLUME_SIZE = "64GiB"
# The read probe has enough blocks to keep them out of the gateway's cache.
PROBE_BLOCK_COUNTS = {"new": 1, "read": 256, "overwrite": 16}
POLL_SECONDS = 0.25
SETUP_TIMEOUT_SECONDS = 300
REPLY_TIMEOUT_SECONDS = 90
SETUP_CONCURRENCY = 4
VERIFICATION_CONCURRENCY = 16
# The cluster is full once a host has had this share of its new data refused within the window.
FULL_REFUSED_SHARE = 0.2
FULL_WINDOW_SECONDS = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("socket", type=Path, help="socket of this host's gateway")
    add("cluster", help="the admin directory")
    add("host_index", type=int, help="host 0 samples `qblock status`, and must not be lost")
    add("host_count", type=int)
    add("result_directory", type=Path)
    add("--volumes", type=int, default=3000, help="guests of all hosts")
    add("--megabytes-per-second", type=float, default=1000, help="new data of all hosts")
    add("--depth", type=int, default=32, help="requests in flight per guest")
    add("--burst", type=int, default=8, help="most writes of new blocks that a guest sends at once")
    add("--fill-timeout", type=float, default=300, help="longest first stage, in seconds")
    add("--full-seconds", type=float, default=40, help="time from a full cluster to the trims")
    add("--trim-share", type=float, default=0.3, help="fraction of each guest's blocks")
    add("--trimmed-seconds", type=float, default=15, help="time from the trims to the end")
    add("--verify-share", type=float, default=0.1, help="fraction of the blocks to read at the end")
    add("--fault-command", help="shell command that this host runs once, at --fault-fill")
    add("--fault-fill", type=float, default=0.78, help="fraction of the quotas")
    options = parser.parse_args()
    if not 0 <= options.host_index < options.host_count <= options.volumes:
        parser.error("expected 0 <= host_index < host_count <= --volumes")
    return options


async def wait_until(condition: Callable[[], Awaitable[bool]]) -> None:
    while not await condition():
        await asyncio.sleep(POLL_SECONDS)


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.recorder = options, Recorder()
        self.setup_semaphore = asyncio.Semaphore(SETUP_CONCURRENCY)

    async def create_volume(self, name: str) -> None:
        """Retries until the volume exists, whichever host has created it."""
        command = ["qblock", "--cluster", self.options.cluster, "volume", "create", name]

        async def try_creation() -> bool:
            process = await asyncio.create_subprocess_exec(
                *command, "--size", VOLUME_SIZE, stdout=subprocess.DEVNULL
            )
            return await process.wait() == 0 or await has_export(self.options.socket, name)

        await wait_until(try_creation)

    async def wait_for_volume(self, name: str) -> None:
        await wait_until(lambda: has_export(self.options.socket, name))

    async def create_guest(self, suffix: str, block_count: int) -> Guest:
        name = f"deadline-{self.options.host_index}-{suffix}"
        async with self.setup_semaphore:
            await self.create_volume(name)
            await self.wait_for_volume(name)
            streams = await negotiate_export(self.options.socket, name, OPTION_GO)
            volume = VerifiedVolume(name, Connection(streams))
            while len(volume.stored_blocks) < block_count:
                if status := await volume.write_new_blocks(min(block_count, 16)):
                    raise OSError(status, f"the initial write to volume {name!r} failed")
        return Guest(volume, self.recorder, self.options.depth)

    async def wait_for_healthy_cluster(self) -> None:
        async def is_healthy() -> bool:
            await asyncio.sleep(1)
            status = await asyncio.to_thread(fetch_status, self.options.cluster)
            return status is not None and status["health"] == "ok"

        await wait_until(is_healthy)

    async def set_up(self) -> tuple[list[Guest], dict[str, Guest]]:
        """Returns the guests and the probes, once all hosts have theirs."""
        options = self.options
        if options.host_index == 0:
            await self.wait_for_healthy_cluster()
            await self.create_volume("deadline-healthy")
        await self.wait_for_volume("deadline-healthy")
        indexes = range(options.host_index, options.volumes, options.host_count)
        guests = await asyncio.gather(*(self.create_guest(str(index), 1) for index in indexes))
        probes = {
            kind: await self.create_guest(kind, count) for kind, count in PROBE_BLOCK_COUNTS.items()
        }
        await self.create_volume(f"deadline-ready-{options.host_index}")
        for index in range(options.host_count):
            await self.wait_for_volume(f"deadline-ready-{index}")
        return guests, probes

    async def is_refused_often(self) -> bool:
        sizes: Counter[str] = Counter()
        for age in range(FULL_WINDOW_SECONDS):
            sizes.update(self.recorder.new_bytes.get(int(time.time()) - age, {}))
        return sizes["ENOSPC"] > FULL_REFUSED_SHARE * (sizes["ENOSPC"] + sizes["ok"])

    async def run_stages(self, guests: list[Guest]) -> None:
        options, recorder = self.options, self.recorder
        recorder.start_stage("filling")
        detection = asyncio.create_task(wait_until(self.is_refused_often))
        tasks = [detection, asyncio.create_task(self.wait_for_volume("deadline-full"))]
        await asyncio.wait(
            [*tasks, guests[0].volume.connection.receiver],
            timeout=options.fill_timeout,
            return_when=asyncio.FIRST_COMPLETED,
        )
        recorder.start_stage("full")
        if detection.done():
            tasks.append(asyncio.create_task(self.create_volume("deadline-full")))
        await asyncio.sleep(options.full_seconds)
        for task in tasks:
            task.cancel()
        recorder.start_stage("trimmed")
        trims = asyncio.gather(*(guest.trim_share(options.trim_share) for guest in guests))
        await asyncio.sleep(options.trimmed_seconds)
        await asyncio.wait([trims], timeout=REPLY_TIMEOUT_SECONDS)

    async def verify_sample(self, guests: list[Guest]) -> None:
        """The sample includes trimmed and refused blocks, which must read as zeros."""
        blocks = [(guest.volume, block) for guest in guests for block in guest.volume.contents]
        sample = iter(random.sample(blocks, round(len(blocks) * self.options.verify_share)))

        async def verify_blocks() -> None:
            for volume, block in sample:
                await self.recorder.time_request("read", volume.verify_block(block))

        await asyncio.gather(*(verify_blocks() for _ in range(VERIFICATION_CONCURRENCY)))

    async def run_load(self, guests: list[Guest], probes: dict[str, Guest]) -> None:
        options = self.options
        rate = options.megabytes_per_second * 1e6 / options.host_count
        senders = [asyncio.create_task(send_bursts(guests, rate, options.burst))]
        senders += [asyncio.create_task(run_probe(*item)) for item in probes.items()]
        await self.run_stages(guests)
        for sender in senders:
            sender.cancel()
        guests = [*guests, *probes.values()]
        await finish_requests(guests, asyncio.gather(*(task for it in guests for task in it.tasks)))
        self.recorder.start_stage("verification")
        await finish_requests(guests, asyncio.create_task(self.verify_sample(guests)))


async def finish_requests(guests: list[Guest], requests: asyncio.Future[object]) -> None:
    """After a timeout, closes the connections that have requests, which then get `ECONNRESET`."""
    while (await asyncio.wait([requests], timeout=REPLY_TIMEOUT_SECONDS))[1]:
        for guest in guests:
            if guest.volume.connection.pending:
                guest.volume.connection.close()
    requests.result()


@contextmanager
def run_sampler(options: argparse.Namespace) -> Iterator[None]:
    if options.host_index != 0 and not options.fault_command:
        yield
        return
    command = [sys.executable, str(Path(__file__).with_name("sample_status.py")), options.cluster]
    if options.fault_command:
        command += ["--fault-command", options.fault_command, f"--fault-fill={options.fault_fill}"]
    path = options.result_directory / f"status-{options.host_index}.jsonl"
    with path.open("w") as output, subprocess.Popen(command, stdout=output) as process:
        try:
            yield
        finally:
            process.terminate()


async def main() -> int:
    options = parse_options()
    options.result_directory.mkdir(parents=True, exist_ok=True)
    host = Host(options)
    guests, probes = await asyncio.wait_for(host.set_up(), SETUP_TIMEOUT_SECONDS)
    start_cpu_seconds = time.process_time()
    with run_sampler(options):
        await host.run_load(guests, probes)
    result = vars(host.recorder) | {
        "host_index": options.host_index,
        "host_count": options.host_count,
        "has_fault": bool(options.fault_command),
        "cpu_seconds": time.process_time() - start_cpu_seconds,
    }
    path = options.result_directory / f"deadline-{options.host_index}.json"
    path.write_text(json.dumps(result, separators=(",", ":")))
    statuses = sum(host.recorder.statuses.values(), Counter())
    print(json.dumps(statuses))
    return int(bool(statuses.keys() - {"ok", "ENOSPC"}))


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
