"""Queued trims above 32 MiB keep a volume's writes from draining for as long as the queue is not empty.

1. One NBD connection keeps 32 requests in flight: writes of 4 KiB, and trims of 2047 MiB, each of which takes milliseconds.
2. `snapshot create` must finish in 30 s; docs/guarantees.md says about 1 s.
   With --multi-attach, a write of 4 KiB on a second gateway must finish in that time instead.

--control sends trims of 32 MiB.
"""

import sys
import threading
import time

import nbd
from separate_processes import MIB, Cluster, print_progress, run_scenario

VOLUME_BYTES = 1 << 40
TRIM_BYTES = (32 if "--control" in sys.argv else 2047) * MIB
IS_MULTI_ATTACH = "--multi-attach" in sys.argv
LOAD_SECONDS, MAX_WAIT_SECONDS = 75, 30


def send_requests(handle, stop_event, error_numbers):
    def record_result(error):
        error_numbers.append(error.value)
        return 1

    offset, deadline = 0, time.monotonic() + LOAD_SECONDS
    while not stop_event.is_set() and time.monotonic() < deadline:
        while handle.aio_in_flight() < 32:
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * 4096)), offset)
            handle.aio_trim(TRIM_BYTES, offset, completion=record_result)
            offset = (offset + TRIM_BYTES) % (256 * TRIM_BYTES)
        handle.poll(100)
    while handle.aio_in_flight():
        handle.poll(100)


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", VOLUME_BYTES, *["--multi-attach"] * IS_MULTI_ATTACH)
        stop_event, error_numbers = threading.Event(), []
        thread = threading.Thread(target=send_requests, args=(cluster.open_export("disk"), stop_event, error_numbers))
        thread.start()
        time.sleep(1)
        start_time, error = time.monotonic(), None
        if IS_MULTI_ATTACH:
            try:
                cluster.open_export("disk", 1).pwrite(b"y" * 4096, VOLUME_BYTES - 4096)
            except nbd.Error as write_error:
                error = str(write_error)
        else:
            result = cluster.run_qblock("snapshot", "create", "disk@first", check=False)
            error = result.stderr if result.returncode else None
        seconds = time.monotonic() - start_time
        stop_event.set()
        thread.join()
        print_progress(f"{seconds=:.1f} {error=} trim_count={len(error_numbers)} failed={any(error_numbers)}")
        operation = "the second gateway's write" if IS_MULTI_ATTACH else "snapshot create"
        return [f"{operation} took {seconds:.0f} s, {error=}"] if error or seconds > MAX_WAIT_SECONDS else []


run_scenario(list_failures)
