"""NBD clients that record their requests, and the checks of that record against docs/guarantees.md."""

import collections
import math
import os
import random
import threading
import time
import zlib
from dataclasses import dataclass, field

import nbd
from separate_processes import BLOCK_BYTES, KIB, MIB, Cluster, print_progress, write_file

ZERO_BLOCK = bytes(BLOCK_BYTES)
QUEUE_DEPTH, TRIM_COUNT = 6, 24


@dataclass(eq=False)
class Version:
    """One content of a block. `end_time` is that of its acknowledgement, or of the read that has shown it."""

    checksum: int
    start_time: float
    end_time: float = math.inf


@dataclass(eq=False)
class Request:
    kind: str
    offset: int
    data: bytes
    start_time: float = field(default_factory=time.monotonic)
    buffer: nbd.Buffer | None = None
    new_blocks: dict[int, bytes] = field(default_factory=dict)

    def get_block_indexes(self) -> range:
        return range(self.offset // BLOCK_BYTES, (self.offset + len(self.data) - 1) // BLOCK_BYTES + 1)


@dataclass
class RequestError:
    name: str
    kind: str
    error_name: str
    start_time: float
    end_time: float
    needs_space: bool = False


def read_blocks(handle: nbd.NBD, size_bytes: int) -> list[bytes]:
    chunks = (handle.pread(min(2 * MIB, size_bytes - offset), offset) for offset in range(0, size_bytes, 2 * MIB))
    return [
        bytes(chunk[offset : offset + BLOCK_BYTES]) for chunk in chunks for offset in range(0, len(chunk), BLOCK_BYTES)
    ]


class Guest:
    """The only writer of a volume. It pipelines requests for disjoint blocks, and reads all blocks after a reconnection."""

    def __init__(self, cluster: Cluster, name: str, size_bytes: int, gateway_index: int, has_id: bool, is_filler: bool):
        self.cluster, self.name, self.is_filler, self.has_id = cluster, name, is_filler, has_id
        content = os.urandom(BLOCK_BYTES if is_filler else size_bytes)
        write_file(image_path := f"{cluster.directory}/{name}.raw", content)
        cluster.run_qblock("volume", "import", name, image_path, "--raw")
        cluster.run_qblock("volume", "resize", name, "--size", size_bytes)
        self.endpoint = (name, gateway_index)
        if has_id:
            self.attach_volume(gateway_index)
        self.blocks = [
            content[start : start + BLOCK_BYTES] or ZERO_BLOCK for start in range(0, size_bytes, BLOCK_BYTES)
        ]
        self.histories = [[Version(zlib.crc32(block), 0, 0)] for block in self.blocks]
        self.failures: list[str] = []
        self.errors: list[RequestError] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.requests: dict[int, Request] = {}
        self.unanswered_requests: list[Request] = []
        self.abandoned_handles: list[nbd.NBD] = []
        self.max_latency_seconds, self.snapshot_time, self.export_bytes = 0.0, 0.0, 0
        self.connection_time, self.pending_trim_count = 0.0, 0
        self.delayed_request: Request | None = None
        self.next_endpoint: tuple[str, int] | None = None
        self.is_stopping = False
        self.thread = threading.Thread(target=self.run_connections, daemon=True)
        self.thread.start()

    def attach_volume(self, gateway_index: int, *options: str) -> None:
        gateway = f"gateway-{gateway_index}"
        result = self.cluster.run_qblock("volume", "attach", self.name, "--gateway", gateway, *options)
        (export_name,) = (word for word in result.stdout.split() if word.startswith(f"{self.name}/"))
        self.endpoint = (export_name, gateway_index)

    def add_failure(self, message: str) -> None:
        print_progress("FAILURE", self.name, message)
        self.failures.append(f"{self.name}: {message}")

    def run_connections(self) -> None:
        while not self.is_stopping:
            endpoint, start_time = self.endpoint, time.monotonic()
            try:
                handle = self.cluster.open_export(*endpoint)
                self.export_bytes = handle.get_size()
                self.verify_volume(handle)
            except nbd.Error as error:
                self.errors.append(RequestError(self.name, "open", str(error), start_time, time.monotonic()))
                time.sleep(0.2)
                continue
            self.connection_time = time.monotonic()
            try:
                self.send_requests(handle, endpoint)
            except nbd.Error:
                self.errors.append(RequestError(self.name, "connection", "closed", time.monotonic(), time.monotonic()))
            self.unanswered_requests += [request for request in self.requests.values() if request.new_blocks]
            self.requests = {}

    def verify_volume(self, handle: nbd.NBD) -> None:
        """Each block of an unanswered write must be wholly old or new, and then keeps the content that was read."""
        actual_blocks = read_blocks(handle, len(self.blocks) * BLOCK_BYTES)
        for request in self.unanswered_requests:
            for index, block in request.new_blocks.items():
                self.counts[f"unanswered, {'new' if actual_blocks[index] == block else 'old'}"] += 1
                if actual_blocks[index] == block:
                    self.blocks[index], self.histories[index][-1].end_time = block, time.monotonic()
                else:
                    self.histories[index].pop()
        self.unanswered_requests = []
        for index, block in enumerate(actual_blocks):
            if block != self.blocks[index]:
                self.add_failure(f"after a connection, {self.describe_block(index, zlib.crc32(block))}")

    def describe_block(self, index: int, checksum: int) -> str:
        history = self.histories[index]
        matches = [position for position, version in enumerate(history) if version.checksum == checksum]
        return f"block {index} has version {matches[-3:]} of {len(history)}"

    def send_requests(self, handle: nbd.NBD, endpoint: tuple[str, int]) -> None:
        while self.endpoint == endpoint:
            if self.is_stopping and not self.requests:
                self.verify_volume(handle)
                return handle.shutdown()
            if self.next_endpoint and not self.requests:
                self.endpoint, self.next_endpoint = self.next_endpoint, None
                break
            while len(self.requests) < self.get_queue_depth() and not (self.is_stopping or self.next_endpoint):
                self.submit_request(handle, self.choose_request())
            handle.poll(50)
            if handle.aio_is_dead() or handle.aio_is_closed():
                raise nbd.Error("the connection is closed", None)
            for cookie in list(self.requests):
                self.complete_request(handle, cookie)
            if len(self.requests) < self.get_queue_depth():
                time.sleep(0.15 if self.is_filler and not self.pending_trim_count else 0.001)
        # The old connection stays open, so that its gateway can still receive its writes.
        self.abandoned_handles.append(handle)

    def get_queue_depth(self) -> int:
        """The filler frees space once its write has waited for 4 s, so that the other guests continue."""
        if not self.is_filler:
            return QUEUE_DEPTH
        for request in self.requests.values():
            if time.monotonic() - request.start_time > 4 and request is not self.delayed_request:
                self.delayed_request, self.pending_trim_count = request, TRIM_COUNT
        return QUEUE_DEPTH if self.pending_trim_count else 1

    def choose_filler_request(self, busy_indexes: set[int]) -> Request:
        indexes = [index for index in range(0, len(self.blocks), MIB // BLOCK_BYTES) if index not in busy_indexes]
        used_indexes = [index for index in indexes if self.blocks[index] != ZERO_BLOCK]
        self.pending_trim_count = min(self.pending_trim_count, len(used_indexes))
        if self.pending_trim_count:
            self.pending_trim_count -= 1
            return Request("trim", random.choice(used_indexes) * BLOCK_BYTES, bytes(MIB))
        return Request("write", random.choice(indexes) * BLOCK_BYTES, os.urandom(MIB))

    def choose_request(self) -> Request:
        busy_indexes = {index for request in self.requests.values() for index in request.get_block_indexes()}
        if self.is_filler:
            return self.choose_filler_request(busy_indexes)
        while True:
            kind = random.choices(("write", "read", "trim", "zero"), (24, 16, 1, 1))[0]
            length = random.choice((512, 4096, 4096, 4096, 12800, BLOCK_BYTES, BLOCK_BYTES, 200 * KIB))
            alignment = length if length in (4096, BLOCK_BYTES) else 512
            size_bytes = random.choice((len(self.blocks) * BLOCK_BYTES, 2 * MIB))
            offset = random.randrange(0, size_bytes - length + 1, alignment)
            request = Request(kind, offset, os.urandom(length) if kind == "write" else bytes(length))
            if busy_indexes.isdisjoint(request.get_block_indexes()):
                return request

    def submit_request(self, handle: nbd.NBD, request: Request) -> None:
        offset, length = request.offset, len(request.data)
        if request.kind == "read":
            request.buffer = nbd.Buffer(length)
            self.requests[handle.aio_pread(request.buffer, offset)] = request
            return
        indexes = request.get_block_indexes()
        content = bytearray(b"".join(self.blocks[indexes.start : indexes.stop]))
        content[offset % BLOCK_BYTES : offset % BLOCK_BYTES + length] = request.data
        for position, index in enumerate(indexes):
            request.new_blocks[index] = bytes(content[position * BLOCK_BYTES : (position + 1) * BLOCK_BYTES])
            self.histories[index].append(Version(zlib.crc32(request.new_blocks[index]), request.start_time))
        # The entry for cookie 0 keeps the request if its submission fails after it was sent.
        self.requests[0] = request
        if request.kind == "write":
            cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(request.data)), offset)
        else:
            cookie = (handle.aio_trim if request.kind == "trim" else handle.aio_zero)(length, offset)
        self.requests[cookie] = self.requests.pop(0)

    def complete_request(self, handle: nbd.NBD, cookie: int) -> None:
        request = self.requests[cookie]
        try:
            if not handle.aio_command_completed(cookie):
                return
        except nbd.Error as error:
            self.retire_request(cookie, error.errno)
            return self.record_error(handle, request, error.errno)
        end_time = self.retire_request(cookie, request.kind)
        for index, block in request.new_blocks.items():
            self.blocks[index], self.histories[index][-1].end_time = block, end_time
        if request.kind == "read":
            indexes = request.get_block_indexes()
            content = b"".join(self.blocks[indexes.start : indexes.stop])[request.offset % BLOCK_BYTES :]
            if request.buffer.to_bytearray() != content[: len(request.data)]:
                self.add_failure(f"wrong data at offset={request.offset}, length={len(request.data)}")

    def retire_request(self, cookie: int, result: str) -> float:
        request, end_time = self.requests.pop(cookie), time.monotonic()
        self.counts[result] += 1
        if (latency_seconds := end_time - request.start_time) > 8:
            print_progress(
                f"{self.name}: {request.kind} of {len(request.data)}: {result} after {latency_seconds:.0f} s"
            )
        self.max_latency_seconds = max(self.max_latency_seconds, latency_seconds)
        return end_time

    def record_error(self, handle: nbd.NBD, request: Request, error_name: str) -> None:
        if self.is_filler:
            self.pending_trim_count = TRIM_COUNT
        needs_space = any(
            self.blocks[index] == ZERO_BLOCK or self.histories[index][-2].start_time < self.snapshot_time
            for index in request.new_blocks
        )
        self.errors.append(
            RequestError(self.name, request.kind, error_name, request.start_time, time.monotonic(), needs_space)
        )
        for index in request.new_blocks:
            version = self.histories[index].pop()
            if error_name not in ("ENOSPC", "EPERM"):
                self.histories[index].append(version)
        if error_name not in ("ENOSPC", "EPERM") and request.new_blocks:
            # The write can still take effect, so it is repeated, as by a guest that is resumed.
            self.submit_request(handle, request)
            for index in request.new_blocks:
                self.histories[index].pop()

    def get_valid_interval(self, index: int, checksum: int, start_time: float, end_time: float) -> tuple[float, float]:
        """Returns the times between `start_time` and `end_time` at which block `index` can have had `checksum`."""
        history, first_time, last_time = self.histories[index], math.inf, -math.inf
        for version, successor in zip(history, [*history[1:], Version(0, math.inf)], strict=True):
            if version.checksum == checksum and version.start_time <= end_time and successor.end_time >= start_time:
                first_time, last_time = min(first_time, version.start_time), max(last_time, successor.end_time)
        return max(first_time, start_time), min(last_time, end_time)

    def check_snapshot(self, name: str, checksums: list[int], start_time: float, end_time: float) -> None:
        """All blocks of a snapshot must be valid at one time during its command."""
        intervals = [self.get_valid_interval(*block, start_time, end_time) for block in enumerate(checksums)]
        if max(first_time for first_time, _ in intervals) > min(last_time for _, last_time in intervals):
            indexes = [index for index, (first_time, last_time) in enumerate(intervals) if first_time > last_time]
            blocks = [self.describe_block(index, checksums[index]) for index in indexes[:3]]
            self.add_failure(f"snapshot {name} is no state of its volume during its command: {blocks}")


class Reader:
    """Reads the most frequently written blocks of an attached volume by bare name, through its own gateway."""

    def __init__(self, guest: Guest, gateway_index: int):
        self.guest, self.gateway_index, self.is_stopping = guest, gateway_index, False
        self.reads: list[tuple[int, int, float, float]] = []
        self.errors: list[RequestError] = []
        self.thread = threading.Thread(target=self.send_reads, daemon=True)
        self.thread.start()

    def send_reads(self) -> None:
        handle = None
        while not self.is_stopping:
            index, start_time = random.randrange(32), time.monotonic()
            try:
                handle = handle or self.guest.cluster.open_export(self.guest.name, self.gateway_index)
                checksum = zlib.crc32(handle.pread(BLOCK_BYTES, index * BLOCK_BYTES))
                self.reads.append((index, checksum, start_time, time.monotonic()))
            except nbd.Error as error:
                is_connected = handle and not (handle.aio_is_dead() or handle.aio_is_closed())
                kind = "read" if is_connected else "connection"
                self.errors.append(RequestError("reader", kind, str(error), start_time, time.monotonic()))
                handle = None
                time.sleep(0.2)
            time.sleep(0.01)

    def check_reads(self) -> None:
        """Each read must be valid during its request, and not before the version of the block's previous read."""
        latest_times: dict[int, float] = collections.defaultdict(float)
        for index, checksum, start_time, end_time in self.reads:
            first_time, last_time = self.guest.get_valid_interval(index, checksum, start_time, end_time)
            history = self.guest.histories[index]
            times = [item.start_time for item in history if item.checksum == checksum and item.start_time <= end_time]
            times = [version_time for version_time in times if version_time >= latest_times[index]]
            if first_time > last_time or not times:
                self.guest.add_failure(f"for the reader at {start_time}, {self.guest.describe_block(index, checksum)}")
            else:
                latest_times[index] = times[0]
