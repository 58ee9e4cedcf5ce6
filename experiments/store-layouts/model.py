#!/usr/bin/env python3
"""Counts one node's payload requests and bytes for candidate layouts, on `qblock bench pressure`.

Frames, flushes and the record table are left out. Results are per client write, for three copies.
"""

import itertools
import random
from collections import OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing import Pool

SIZES, SIZE_WEIGHTS = [1, 2, 4, 16, 64, 256], [45, 15, 15, 20, 4, 1]
VOLUME_COUNT, BLOCK_PAGES, STRIPE_PAGES, MIB_PAGES = 40, 16, 256, 256
WRITE_COUNT = 400_000


def generate_writes(data_mib: int) -> Iterator[list[range]]:
    """Yields each client write's page ranges, one per block, on a node that has every other stripe."""
    rng = random.Random(1)
    page_count = 2 * data_mib * MIB_PAGES // VOLUME_COUNT // BLOCK_PAGES * BLOCK_PAGES
    zipf_weights = list(itertools.accumulate(rank**-0.99 for rank in range(1, page_count + 1)))
    ranks = rng.choices(range(1, page_count + 1), cum_weights=zipf_weights, k=WRITE_COUNT)
    volumes = rng.choices(range(VOLUME_COUNT), [1 if index % 5 else 16 for index in range(VOLUME_COUNT)], k=WRITE_COUNT)
    is_local = [rng.random() < 0.5 for _ in range(VOLUME_COUNT * page_count // STRIPE_PAGES + 1)]
    for rank, volume, size in zip(ranks, volumes, rng.choices(SIZES, SIZE_WEIGHTS, k=WRITE_COUNT)):
        start = volume * page_count + min(rank * 0x9E3779B97F4A7C55 % page_count, page_count - size)
        bounds = [start, *range(start - start % BLOCK_PAGES + BLOCK_PAGES, start + size, BLOCK_PAGES), start + size]
        yield [range(*pair) for pair in itertools.pairwise(bounds) if is_local[pair[0] // STRIPE_PAGES]]


def count_runs(pages: list[int]) -> int:
    return sum(page - 1 not in pages or page % BLOCK_PAGES == 0 for page in pages)


@dataclass
class Layout:
    data_mib: int
    log_mib: int
    # Compaction also writes the dirty pages that adjoin the expiring ones.
    merges_runs: bool = False
    # Free space for second slots. A patch of at least `min_direct_pages` is written there, not to the log.
    second_slot_mib: int = 0
    min_direct_pages: int = BLOCK_PAGES


class Node:
    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self.log: deque[tuple[int, range]] = deque()
        self.log_position = 0
        self.dirty_pages: dict[int, int] = {}
        # For each block that spans two slots, the pages that are still only in the older one.
        self.split_blocks: OrderedDict[int, set[int]] = OrderedDict()
        self.request_count = self.written_pages = self.client_pages = 0

    def write(self, ranges: list[range]) -> None:
        direct_ranges = [pages for pages in ranges if len(pages) >= self.layout.min_direct_pages]
        self.request_count += bool(direct_ranges)
        for pages in ranges:
            self.client_pages += len(pages)
            self.written_pages += len(pages)
            (self.write_to_free_slot if pages in direct_ranges else self.append_to_log)(pages)

    def append_to_log(self, pages: range) -> None:
        self.log.append((self.log_position, pages))
        self.dirty_pages.update(dict.fromkeys(pages, self.log_position))
        self.split_blocks.get(pages.start // BLOCK_PAGES, set()).difference_update(pages)
        self.log_position += len(pages)
        while self.log_position - self.log[0][0] > self.layout.log_mib * MIB_PAGES:
            position, old_pages = self.log.popleft()
            expiring = [page for page in old_pages if self.dirty_pages.get(page) == position]
            for page in expiring if self.layout.merges_runs else ():
                neighbors = [other for other in (page - 1, page + 1) if other // BLOCK_PAGES == page // BLOCK_PAGES]
                expiring += [other for other in neighbors if other in self.dirty_pages and other not in expiring]
            self.request_count += count_runs(expiring)
            self.written_pages += len(expiring)
            for page in expiring:
                del self.dirty_pages[page]

    def write_to_free_slot(self, pages: range) -> None:
        block = pages.start // BLOCK_PAGES
        for page in pages:
            self.dirty_pages.pop(page, None)
        remaining = set(range(block * BLOCK_PAGES, (block + 1) * BLOCK_PAGES)) - set(pages)
        # A block has at most two slots, so what the oldest one still supplies is copied first.
        self.copy_pages(self.split_blocks.pop(block, set()) - set(pages))
        if remaining:
            self.split_blocks[block] = remaining - self.dirty_pages.keys()
        if len(self.split_blocks) * BLOCK_PAGES > self.layout.second_slot_mib * MIB_PAGES:
            self.copy_pages(self.split_blocks.popitem(last=False)[1])

    def copy_pages(self, pages: set[int]) -> None:
        self.request_count += 2 * bool(pages)
        self.written_pages += len(pages)


def measure_layout(layout: Layout) -> str:
    node = Node(layout)
    for index, ranges in enumerate(generate_writes(layout.data_mib)):
        if index == WRITE_COUNT // 2:
            node.request_count = node.written_pages = node.client_pages = 0
        node.write(ranges)
    # Six such nodes take the second half of the writes.
    requests_per_write = 6 * node.request_count / (WRITE_COUNT / 2)
    return f"{requests_per_write:.2f} requests, {3 * node.written_pages / node.client_pages:.2f} bytes per byte: {layout}"


if __name__ == "__main__":
    layouts = [Layout(1740, log_mib, merges_runs) for log_mib in (24, 128, 220, 400) for merges_runs in (False, True)]
    layouts += [Layout(1024, 220), Layout(1024, 480), Layout(3850, 64), Layout(3850, 128)]
    layouts += [Layout(1740, log_mib, False, 220 - log_mib, pages) for log_mib in (24, 110) for pages in (5, 9, 12)]
    with Pool(4) as pool:
        print(*pool.map(measure_layout, layouts), sep="\n")
