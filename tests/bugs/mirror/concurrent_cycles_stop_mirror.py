"""Overlapping cycles of one pool leave replicas that every later cycle refuses as diverged."""

import time

from sites import run_with_sites, wait_for_error

DELAYS_SECONDS = (0, 0.02, 0.05, 0.1, 0.2)


def iter_failures(first, second):
    names = [f"disk-{index}" for index in range(10)]
    for name in names:
        first.create_disk(name, 1)
    for value, delay_seconds in enumerate(DELAYS_SECONDS, 2):
        for name in names[::2]:
            first.write_value(name, value)
        earlier_cycle = second.start_cycle(first)
        time.sleep(delay_seconds)
        yield from map(wait_for_error, [second.start_cycle(first), earlier_cycle])
        yield second.find_cycle_error(first)
        yield second.read_value(names[0]) != value and f"the replica lacks value={value}"


run_with_sites(iter_failures)
