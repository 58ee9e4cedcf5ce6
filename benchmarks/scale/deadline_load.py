"""The guests and probes of the deadline benchmark, and the record of their requests."""

import asyncio
import errno
import itertools
import math
import random
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Coroutine
from typing import Any

from verified_volume import BLOCK_BYTES, BLOCK_PAGES, WRONG_DATA, VerifiedVolume

NEW_BLOCK_COUNTS = (1, 1, 2, 4, 4, 12)
OVERWRITE_PAGE_COUNTS = (1, 1, 4, 16)
# A fifth of the guests get two thirds of the bursts.
GUEST_WEIGHTS = (8, 1, 1, 1, 1)
MAX_TRIM_BLOCKS = 64
TICK_SECONDS = 0.01
PROBE_INTERVAL_SECONDS = 0.5
# A latency is counted under its rounded-up logarithm, which overstates it by at most 4.4%.
BUCKETS_PER_DOUBLING = 16


class Recorder:
    """Counts a request under the stage in which it was sent."""

    def __init__(self) -> None:
        self.stage = "setup"
        self.stage_times: dict[str, float] = {}
        # By "STAGE KIND".
        self.histograms: defaultdict[str, Counter[int]] = defaultdict(Counter)
        self.statuses: defaultdict[str, Counter[str]] = defaultdict(Counter)
        # The first and last time of each "STAGE KIND STATUS".
        self.reply_times: dict[str, tuple[float, float]] = {}
        # Bytes of the guests' new blocks by Unix second and status.
        self.new_bytes: defaultdict[int, Counter[str]] = defaultdict(Counter)

    def start_stage(self, stage: str) -> None:
        self.stage, self.stage_times[stage] = stage, time.time()

    async def time_request(self, kind: str, request: Awaitable[int], new_bytes: int = 0) -> None:
        key, start_time = f"{self.stage} {kind}", time.monotonic()
        status = await request
        seconds, now = time.monotonic() - start_time, time.time()
        name = {0: "ok", WRONG_DATA: "wrong_data"}.get(status) or errno.errorcode[status]
        self.histograms[key][math.ceil(math.log2(max(seconds, 1e-6)) * BUCKETS_PER_DOUBLING)] += 1
        self.statuses[key][name] += 1
        first_time, _ = self.reply_times.get(f"{key} {name}", (now, now))
        self.reply_times[f"{key} {name}"] = first_time, now
        if new_bytes:
            self.new_bytes[int(now)][name] += new_bytes


class Guest:
    """Sends requests to one volume, with at most `depth` in flight."""

    def __init__(self, volume: VerifiedVolume, recorder: Recorder, depth: int) -> None:
        self.volume, self.recorder, self.depth = volume, recorder, depth
        self.tasks: set[asyncio.Task[None]] = set()
        self.busy_blocks: set[int] = set()
        self.is_trimming = False

    def start_request(self, request: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(request)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def can_send(self) -> bool:
        is_available = not self.is_trimming and not self.volume.connection.is_closed()
        return is_available and len(self.tasks) < self.depth

    def send_new_blocks(self, count: int) -> None:
        size = count * BLOCK_BYTES
        if self.can_send():
            request = self.volume.write_new_blocks(count)
            self.start_request(self.recorder.time_request("new", request, size))
        else:
            self.recorder.new_bytes[int(time.time())]["not_sent"] += size

    def send_read_or_overwrite(self) -> None:
        if not self.can_send() or not self.volume.stored_blocks:
            return
        block = random.choice(self.volume.stored_blocks)
        if block in self.busy_blocks:
            return
        if random.getrandbits(1):
            kind, request = "read", self.volume.verify_block(block)
        else:
            count = random.choice(OVERWRITE_PAGE_COUNTS)
            first_page = block * BLOCK_PAGES + random.randrange(0, BLOCK_PAGES, count)
            kind, request = "overwrite", self.volume.write_pages(first_page, count)
        self.busy_blocks.add(block)
        task = self.start_request(self.recorder.time_request(kind, request))
        task.add_done_callback(lambda _: self.busy_blocks.remove(block))

    async def trim_share(self, share: float) -> None:
        """Trims the lowest stored blocks. The trims take the next free entries of the queue."""
        stored = sorted(self.volume.stored_blocks)
        idle = [block for block in stored if block not in self.busy_blocks]
        blocks = idle[: round(len(stored) * share)]
        self.volume.stored_blocks = sorted(set(stored).difference(blocks))
        self.is_trimming, trims = True, []
        for _, items in itertools.groupby(
            enumerate(blocks), lambda item: (item[1] - item[0], item[1] // MAX_TRIM_BLOCKS)
        ):
            extent = [block for _, block in items]
            while len(self.tasks) >= self.depth:
                await asyncio.wait(self.tasks, return_when=asyncio.FIRST_COMPLETED)
            request = self.volume.trim_blocks(range(extent[0], extent[-1] + 1))
            trims.append(self.start_request(self.recorder.time_request("trim", request)))
        self.is_trimming = False
        await asyncio.gather(*trims)


async def send_bursts(guests: list[Guest], bytes_per_second: float, max_burst_count: int) -> None:
    """Sends new blocks at a fixed rate, each write with a read or an overwrite, until cancelled."""
    weights = list(
        itertools.accumulate(itertools.islice(itertools.cycle(GUEST_WEIGHTS), len(guests)))
    )
    due_time = time.monotonic()
    while True:
        await asyncio.sleep(max(due_time - time.monotonic(), TICK_SECONDS))
        while due_time <= time.monotonic():
            [guest] = random.choices(guests, cum_weights=weights)
            for count in random.choices(NEW_BLOCK_COUNTS, k=random.randint(1, max_burst_count)):
                guest.send_new_blocks(count)
                guest.send_read_or_overwrite()
                due_time += count * BLOCK_BYTES / bytes_per_second


async def run_probe(kind: str, guest: Guest) -> None:
    """Times one request at a time on an otherwise idle volume, until cancelled."""
    volume = guest.volume
    for block in itertools.cycle(volume.stored_blocks.copy()):
        if volume.connection.is_closed():
            return
        if kind == "new":
            request = volume.write_new_blocks(1)
        elif kind == "read":
            request = volume.verify_block(block)
        else:
            request = volume.write_pages(block * BLOCK_PAGES + random.randrange(BLOCK_PAGES), 1)
        task = guest.start_request(guest.recorder.time_request(f"probe_{kind}", request))
        await asyncio.gather(asyncio.shield(task), asyncio.sleep(PROBE_INTERVAL_SECONDS))
