#!/usr/bin/env python3
"""Joins the events that `trace.patch` records, and prints where small writes spend their time."""

import argparse
import math
import mmap
import os
import struct
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, chain, pairwise, product
from pathlib import Path

EVENT_NAMES = [
    "_",
    "Phase",
    "Generated",
    "Acknowledged",
    "NbdSent",
    "NbdReceived",
    "Admitted",
    "Locked",
    "Certified",
    "RoundOfWrite",
    "NbdReplied",
    "CallQueued",
    "CallReleased",
    "SendStarted",
    "SendEnded",
    "Arrived",
    "KeysLocked",
    "BlocksQueued",
    "BlocksWritten",
    "Stored",
    "Voted",
    "VoteReceived",
    "FrameSealed",
    "FrameWritten",
    "DiskSubmitted",
    "DiskCompleted",
    "Unparked",
    "Parked",
    "Variant",
    "Compaction",
    "LogSpace",
]
# Each stage ends with the event of the same index in `list_stage_times`.
STAGE_NAMES = [
    "gen",
    "nbd",
    "lock",
    "plan",
    "flow",
    "sendq",
    "net",
    "space",
    "keylock",
    "admit",
    "block",
    "store",
    "framewait",
    "frame",
    "order",
    "reply",
    "cert",
    "nbdreply",
]
MAX_SMALL_BYTES = 64 << 10
VARIANT_SETTLING_NS = 40_000_000
VARIANT_PERIOD_NS = 410_000_000
# A lower, odd rate is the depth of a closed loop.
MIN_OPEN_LOOP_RATE = 1000
MIN_PERIOD_WRITE_COUNT = 1000
WINDOW_NS = 1_000_000_000
WINDOW_MARGIN_NS = 200_000_000

Event = tuple[int, int, int]  # Time, value and thread


@dataclass
class Write:
    start_ns: int
    latency_ns: int
    size_bytes: int
    stage_ns: list[int] = field(default_factory=list)
    # From the second vote to the last one.
    third_vote_ns: int = 0
    node_thread: int = 0
    node_cpu: int = 0
    # What the disk did during the frame, and the node's thread during the transfer.
    activity: list[float] = field(default_factory=list)
    # The reason for a wait for a block lock, and other conditions during the write.
    labels: list[str] = field(default_factory=list)
    identifier: int = 0

    def get_interval(self, stage_name: str) -> tuple[int, int]:
        index = STAGE_NAMES.index(stage_name)
        start_ns = self.start_ns + sum(self.stage_ns[:index])
        return start_ns, start_ns + self.stage_ns[index]


def read_events(path: Path, start_ns: int, end_ns: int) -> bytes:
    with (
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data,
    ):

        def read_word(event_index: int) -> int:
            return struct.unpack_from("Q", data, 32 * event_index)[0]

        indexes = range(read_word(0) + 1)
        if 32 * len(indexes) > len(data):
            raise SystemExit(f"{path} is truncated; raise QBLOCK_TRACE_SCALE")
        start, end = (
            bisect_left(indexes, it, 1, key=read_word) for it in (start_ns, end_ns)
        )
        return data[32 * start : 32 * end]


class Trace:
    def __init__(
        self, paths: Iterable[Path], start_ns: int = 0, end_ns: int = 1 << 63
    ) -> None:
        self.by_id: dict[str, dict[int, Event]] = defaultdict(dict)
        # Time, identifier and value, for each thread.
        self.by_thread: dict[str, dict[int, list[Event]]] = defaultdict(
            lambda: defaultdict(list)
        )
        self.rounds: dict[int, list[int]] = defaultdict(list)
        for path in paths:
            self.load_events(read_events(path, start_ns, end_ns))

    def load_events(self, data: bytes) -> None:
        thread_kinds = {1, *range(22, 30)}
        for time_ns, word, identifier, value in struct.iter_unpack("4Q", data):
            name = EVENT_NAMES[word & 255]
            if word & 255 in thread_kinds:
                self.by_thread[name][word >> 8].append((time_ns, identifier, value))
            elif name == "RoundOfWrite":
                self.rounds[identifier].append(value)
            else:
                self.by_id[name].setdefault(identifier, (time_ns, value, word >> 8))

    def list_events(self, name: str) -> list[Event]:
        return sorted(
            event for events in self.by_thread[name].values() for event in events
        )

    def list_writes(self) -> list[Write]:
        frames = {}
        for thread, events in self.by_thread["FrameSealed"].items():
            written = {
                event[1]: event[0] for event in self.by_thread["FrameWritten"][thread]
            }
            frames[thread] = [
                (event[1], event[0], written.get(event[1], 0)) for event in events
            ]
        writes = []
        for write_id, (end_ns, latency_ns, _) in self.by_id["Acknowledged"].items():
            size_bytes = self.by_id["Generated"].get(write_id, (0, 0))[1]
            write = Write(
                end_ns - latency_ns, latency_ns, size_bytes, identifier=write_id
            )
            try:
                self.compute_stages(write_id, write, frames)
            except (KeyError, IndexError, ValueError):
                pass
            writes.append(write)
        return sorted(writes, key=lambda write: write.start_ns)

    def compute_stages(
        self, write_id: int, write: Write, frames: dict[int, list[Event]]
    ) -> None:
        """Follows the last vote that arrived before the certificate, or else the first after it."""
        events, received = self.by_id, self.by_id["VoteReceived"]
        rounds = [
            sorted(
                (received[tag][0], tag) for tag in range(id, id + 8) if tag in received
            )
            for id in self.rounds[write_id]
        ]
        certified_ns = events["Certified"][write_id][0]
        last_ns, tag = max(votes[-1] for votes in rounds)
        write.third_vote_ns = min(last_ns, certified_ns) - max(
            votes[1][0] for votes in rounds
        )
        _, sequence, write.node_thread = events["Stored"][tag]
        write.node_cpu = events["Arrived"][tag][1]
        node_frames = frames[write.node_thread]
        _, sealed_ns, written_ns = node_frames[bisect_left(node_frames, (sequence,))]
        call_names = "CallQueued CallReleased SendStarted Arrived LogSpace KeysLocked"
        call_names += " BlocksQueued BlocksWritten Stored"
        times = [
            events[name][write_id][0] for name in ("NbdSent", "NbdReceived", "Locked")
        ]
        call_times = [events[name].get(tag, (0,))[0] for name in call_names.split()]
        call_times += [sealed_ns, written_ns, events["Voted"][tag][0], last_ns]
        times += [min(time_ns, certified_ns) for time_ns in call_times]
        times += [events["NbdReplied"][write_id][0], write.start_ns + write.latency_ns]
        times = list(accumulate([write.start_ns, *times], max))
        write.stage_ns = [end - start for start, end in pairwise(times)]

    def list_disk_operations(self) -> list[tuple[int, int, int, int]]:
        """Returns submission time, completion time, kind and length."""
        operations = []
        for thread, submissions in self.by_thread["DiskSubmitted"].items():
            pending = {}
            for time_ns, key, value in sorted(
                submissions + self.by_thread["DiskCompleted"][thread]
            ):
                if value:
                    pending[key] = (time_ns, value)
                elif submission := pending.pop(key, None):
                    operations.append(
                        (
                            submission[0],
                            time_ns,
                            submission[1] & 255,
                            submission[1] >> 8,
                        )
                    )
        return sorted(operations)

    def list_busy_periods(self, thread: int) -> list[tuple[int, int, int, int, int]]:
        """Returns start, end, CPU time, page faults and preemptions of each period without a park."""
        parks, unparks = (
            self.by_thread["Parked"][thread],
            self.by_thread["Unparked"][thread],
        )
        periods = []
        for previous, park in pairwise(parks):
            start_ns = unparks[bisect_left(unparks, (park[0],)) - 1][0]
            counts = divmod(park[2] - previous[2], 1 << 32)
            if previous[0] <= start_ns < park[0] and park[1] - previous[1] < 50_000_000:
                periods.append((start_ns, park[0], park[1] - previous[1], *counts))
        return periods


def get_quantile_ms(values_ns: list[int], fraction: float) -> float:
    return sorted(values_ns)[int(len(values_ns) * fraction)] / 1e6 if values_ns else 0


def select_range(writes: list[Write], start: float, end: float) -> list[Write]:
    writes = sorted(writes, key=lambda write: write.latency_ns)
    return [
        it
        for it in writes[int(len(writes) * start) : int(len(writes) * end)]
        if it.stage_ns
    ]


def format_stages(writes: list[Write]) -> str:
    means = [
        sum(column) // len(writes) // 1000
        for column in zip(*(it.stage_ns for it in writes), strict=False)
    ]
    return " ".join(map(str, means))


def format_dominant_stages(writes: list[Write]) -> str:
    """Returns the percentage of `writes` for which each stage is the longest."""
    names = Counter(STAGE_NAMES[it.stage_ns.index(max(it.stage_ns))] for it in writes)
    return " ".join(
        f"{name}{count * 100 // len(writes)}" for name, count in names.most_common(5)
    )


def format_node_cpus(writes: list[Write]) -> str:
    cpus = Counter(write.node_cpu for write in writes).most_common(2)
    return " ".join(f"cpu{cpu}:{count * 100 // len(writes)}%" for cpu, count in cpus)


def print_latencies(label: str, small: list[Write], large: list[Write]) -> None:
    latencies = [write.latency_ns for write in small]
    quantiles = "/".join(
        f"{get_quantile_ms(latencies, it):.2f}" for it in (0.5, 0.9, 0.99)
    )
    large_ms = get_quantile_ms([write.latency_ns for write in large], 0.99)
    periods = defaultdict(list)
    for write in small:
        periods[write.start_ns // 500_000_000].append(write.latency_ns)
    tails = [
        int(get_quantile_ms(it, 0.99) * 1e6) for it in periods.values() if len(it) > 500
    ]
    print(f"{label} {quantiles} m{get_quantile_ms(tails, 0.5):.2f} L{large_ms:.0f}")


def add_activity(trace: Trace, writes: list[Write]) -> None:
    operations = trace.list_disk_operations()
    submit_times = [operation[0] for operation in operations]
    periods = {
        thread: trace.list_busy_periods(thread)
        for thread in trace.by_thread["FrameSealed"]
    }
    for write in writes:
        disk, thread = [0.0] * 4, [0.0] * 4
        start_ns, end_ns = write.get_interval("frame")
        first = bisect_left(submit_times, start_ns - 15_000_000)
        for _, done_ns, kind, length in operations[
            first : bisect_left(submit_times, end_ns)
        ]:
            if done_ns > start_ns and kind in (1, 2):
                disk[2 * kind - 2] += 1
                disk[2 * kind - 1] += length >> 10
        start_ns, end_ns = write.get_interval("net")
        busy = periods[write.node_thread]
        first = max(bisect_right(busy, (start_ns,)) - 1, 0)
        for start, end, *counts in busy[first : bisect_left(busy, (end_ns,))]:
            share = max(min(end, end_ns) - max(start, start_ns), 0) / (end - start)
            values = (
                (end - start) / 1e3,
                min(counts[0], end - start) / 1e3,
                *counts[1:],
            )
            thread = [
                total + share * value
                for total, value in zip(thread, values, strict=True)
            ]
        write.activity = disk + thread


def format_activity(writes: list[Write]) -> str:
    rows = [write.activity for write in writes if write.activity]
    text = "vol {:.0f}x{:.0f}K dur {:.0f}x{:.0f}K busy {:.0f} cpu {:.0f} flt {:.1f} pre {:.1f}"
    return text.format(*(sum(column) / len(rows) for column in zip(*rows, strict=True)))


def format_counterfactuals(small: list[Write], large: list[Write]) -> str:
    traced = [write for write in small if write.stage_ns]
    starts = [write.start_ns for write in large if write.size_bytes > 512 << 10]

    def follows_large_write(write: Write) -> bool:
        first = bisect_left(starts, write.start_ns - 6_000_000)
        return bisect_left(starts, write.start_ns + 1_000_000) > first

    latencies = {
        "nolock": [
            it.latency_ns - it.stage_ns[STAGE_NAMES.index("lock")] for it in traced
        ],
        "2votes": [it.latency_ns - it.third_vote_ns for it in traced],
        "no1M": [it.latency_ns for it in small if not follows_large_write(it)],
    }
    return " ".join(
        f"{name} {get_quantile_ms(it, 0.99):.1f}" for name, it in latencies.items()
    )


def add_lock_labels(trace: Trace, writes: list[Write]) -> None:
    """Labels a write by the largest one that it was merged with, or else waited for."""
    admitted, locked, certified = (
        trace.by_id[it] for it in ("Admitted", "Locked", "Certified")
    )
    block_users = defaultdict(list)
    identifiers = admitted.keys() & certified.keys() & trace.by_id["Generated"].keys()
    by_id = {write.identifier: write for write in writes}
    for write_id in sorted(identifiers & locked.keys(), key=admitted.get):
        time_ns, offset, _ = admitted[write_id]
        size_bytes = trace.by_id["Generated"][write_id][1]
        blocks = range(offset >> 16, (offset + size_bytes + 0xFFFF) >> 16)
        others = [it for block in blocks for it in block_users[block][-6:]]
        for block in blocks:
            block_users[block].append((size_bytes, write_id))
        if (write := by_id.get(write_id)) and locked[write_id][0] > time_ns + 100_000:
            others = [it for it in others if certified[it[1]][0] > time_ns]
            size_bytes, other_id = max(others, default=(0, write_id))
            label = "lockS"
            if size_bytes > MAX_SMALL_BYTES:
                is_merged = abs(locked[other_id][0] - locked[write_id][0]) < 20_000
                label = (
                    "lockM"
                    if is_merged
                    else "lockQ"
                    if locked[other_id][0] > time_ns
                    else "lockL"
                )
            write.labels.append(label)


def add_load_labels(trace: Trace, writes: list[Write]) -> None:
    """Labels the writes that waited for no lock by the state of the cluster at their start."""
    events = trace.list_events("Compaction")
    batches = [event for event in events if event[1] == 2]
    batch_times = [event[0] for event in batches]
    batch_totals = list(accumulate((event[2] for event in batches), initial=0))
    starts = [write.start_ns for write in writes]
    totals = list(accumulate((write.size_bytes for write in writes), initial=0))
    for write in writes:
        if write.labels or not write.stage_ns:
            continue
        if write.stage_ns[STAGE_NAMES.index("block")] > 100_000:
            write.labels.append("whole")
            continue
        first, last = (
            bisect_left(batch_times, write.start_ns + it) for it in (-4_000_000, 0)
        )
        write.labels.append(
            f"wb{min((batch_totals[last] - batch_totals[first]) // 40, 3)}"
        )
        first, last = (
            bisect_left(starts, write.start_ns + it) for it in (-10_000_000, 0)
        )
        write.labels.append(f"mb{min(max((totals[last] - totals[first]) >> 21, 0), 3)}")
        write.labels.append(f"tick{write.start_ns // 1_000_000 % 4}")


def format_labels(writes: list[Write]) -> str:
    """Returns each label's percentage of all writes, and of the slowest 1%."""
    slow = select_range(writes, 0.99, 1)
    counts, slow_counts = (
        Counter(chain(*(it.labels for it in group))) for group in (writes, slow)
    )
    return " ".join(
        f"{label}:{100 * count / len(writes):.2g}/{100 * slow_counts[label] // len(slow)}"
        for label, count in sorted(counts.items())
    )


def describe_episode(directory: Path, episode: list[Write]) -> str:
    """Describes the disk's traffic from 3 ms before a run of overlapping slow writes to its end."""
    start_ns = episode[0].start_ns - 3_000_000
    end_ns = max(write.start_ns + write.latency_ns for write in episode)
    trace = Trace(directory.glob("*-*"), start_ns - 20_000_000, end_ns + 20_000_000)
    all_operations = trace.list_disk_operations()
    operations = [it for it in all_operations if start_ns <= it[0] < end_ns]
    completions = sorted(it[1] for it in all_operations if start_ns <= it[1] < end_ns)
    gap_ns = max(end - start for start, end in pairwise(completions))
    duration_ns = end_ns - start_ns
    rates = [sum(it[3] for it in operations if it[2] == kind) for kind in range(3)]
    rates.append(
        sum(
            it[1]
            for it in trace.by_id["Generated"].values()
            if start_ns <= it[0] < end_ns
        )
    )
    batch_size = max((it[2] for it in trace.list_events("Compaction")), default=0)
    return (
        f"{len(episode)} {duration_ns // 10**6}ms gap{gap_ns / 1e6:.1f} "
        + "/".join(str(100 * rate // duration_ns) for rate in rates)
        + f" {10**6 * len(operations) // duration_ns}k b{batch_size}"
        + f" {max(it[3] for it in operations) >> 10}K"
        + f" {format_dominant_stages(episode).split()[0]}"
    )


def print_episodes(directory: Path, writes: list[Write], count: int) -> None:
    episodes, end_ns = [], 0
    for write in sorted(select_range(writes, 0.99, 1), key=lambda it: it.start_ns):
        if write.start_ns > end_ns:
            episodes.append([])
        episodes[-1].append(write)
        end_ns = max(end_ns, write.start_ns + write.latency_ns)
    episodes.sort(key=len, reverse=True)
    print(f"{len(episodes)} episodes, {sum(map(len, episodes))} writes")
    for episode in episodes[:count]:
        print(describe_episode(directory, episode))


def print_effects(periods: list[tuple[str, list[Write]]]) -> None:
    """Fits each setting's effect on a period's p50, p90, p99, large p99 and write count, in percent."""
    rows = []
    for variant, writes in periods:
        small = [it.latency_ns for it in writes if it.size_bytes <= MAX_SMALL_BYTES]
        large = [it.latency_ns for it in writes if it.size_bytes > MAX_SMALL_BYTES]
        if len(small) > MIN_PERIOD_WRITE_COUNT:
            values = [get_quantile_ms(small, it) for it in (0.5, 0.9, 0.99)]
            values += [get_quantile_ms(large, 0.99), len(writes)]
            rows.append((set(variant.split("+")), [math.log(it) for it in values]))
    names = sorted({name for settings, _ in rows for name in settings})
    effects = {name: [0.0] * 5 for name in names}
    for _ in range(150):
        for name, column in product(names, range(5)):
            errors = sorted(
                values[column] - sum(effects[it][column] for it in settings)
                for settings, values in rows
                if name in settings
            )
            trimmed = errors[len(errors) // 10 : len(errors) - len(errors) // 10]
            effects[name][column] += sum(trimmed) / len(trimmed)
    print(len(rows), *(f"{math.exp(it):.2f}" for it in effects.pop("A0")))
    for name, values in effects.items():
        print(name, "/".join(f"{100 * it:.0f}" for it in values))


def analyze_window(directory: Path, start_ns: int) -> list[Write]:
    end_ns = start_ns + WINDOW_NS
    trace = Trace(
        directory.glob("*-*"), start_ns - WINDOW_MARGIN_NS, end_ns + WINDOW_MARGIN_NS
    )
    writes = [
        write for write in trace.list_writes() if start_ns <= write.start_ns < end_ns
    ]
    add_activity(
        trace, select_range(writes, 0, 0.9)[::20] + select_range(writes, 0.9, 1)
    )
    add_lock_labels(trace, writes)
    add_load_labels(trace, writes)
    return writes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--detail", type=int, default=3, help="lines for each rate and variant"
    )
    parser.add_argument(
        "--episodes", type=int, default=0, help="runs of slow writes to describe"
    )
    parser.add_argument(
        "--effects", action="store_true", help="fit each setting's effect"
    )
    arguments = parser.parse_args()
    load = Trace(arguments.directory.glob("pressure-*"))
    phases, variants = (
        load.list_events("Phase"),
        [(0, 0, 0), *load.list_events("Variant")],
    )
    starts = range(phases[0][0], max(load.by_id["Generated"].values())[0], WINDOW_NS)
    with ProcessPoolExecutor() as executor:
        windows = executor.map(partial(analyze_window, arguments.directory), starts)
    variant_names = os.environ.get("QBLOCK_VARIANTS", "").split(",")
    groups = defaultdict(list)
    for write in chain.from_iterable(windows):
        rate = phases[bisect_right(phases, (write.start_ns + 1,)) - 1][1]
        switch_ns, variant, _ = variants[bisect_right(variants, (write.start_ns,)) - 1]
        if write.start_ns > switch_ns + VARIANT_SETTLING_NS:
            groups[rate, variant].append(write)
    if arguments.effects:
        periods = defaultdict(list)
        for write in chain(*groups.values()):
            periods[bisect_right(variants, (write.start_ns,)) - 1].append(write)
        print_effects(
            [(variant_names[variants[index][1]], it) for index, it in periods.items()]
        )
        return
    for (rate, variant), writes in sorted(groups.items()):
        small = [write for write in writes if write.size_bytes <= MAX_SMALL_BYTES]
        large = [write for write in writes if write.size_bytes > MAX_SMALL_BYTES]
        typical, slow = select_range(small, 0.4, 0.6), select_range(small, 0.98, 0.998)
        label = f"{rate} {variant_names[variant]}"
        if rate < MIN_OPEN_LOOP_RATE:
            period_count = len(
                {bisect_right(variants, (write.start_ns,)) for write in writes}
            )
            duration_ns = period_count * (VARIANT_PERIOD_NS - VARIANT_SETTLING_NS)
            label += f" {1000 * sum(write.size_bytes for write in writes) // duration_ns}MB/s"
        print_latencies(label, small, large)
        if not slow:
            continue
        if arguments.episodes:
            print_episodes(arguments.directory, small, arguments.episodes)
        lines = [
            f" slow {format_stages(slow)}",
            f" {format_activity(slow)} {format_counterfactuals(small, large)}",
            f" typical {format_stages(typical)} {format_activity(typical)}",
            f" longest {format_dominant_stages(slow)} {format_node_cpus(slow)}",
            f" {format_labels(small)}",
        ]
        print(*lines[: arguments.detail], sep="\n", end="\n" * bool(arguments.detail))


if __name__ == "__main__":
    main()
