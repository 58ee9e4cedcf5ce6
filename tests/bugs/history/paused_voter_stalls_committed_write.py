#!/usr/bin/python3
"""node-2 is down. node-0 pauses between its vote and the commit mark, and node-2 returns at once.

Expected (L3): once another connection's write succeeds on node-1 and node-2, the earlier writes are acknowledged too.
--control kills node-0 instead of pausing it.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from exports import MIB, open_export
from isolated_cluster import IsolatedCluster, run_reproduction

WRITER_COUNT = 6


def write_until_stopped(offset, stop_event):
    """Returns the time of the last acknowledgement."""
    handle = open_export("quickstart")
    while not stop_event.is_set():
        handle.pwrite(b"b" * 4096, offset)
    return time.monotonic()


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--groups", 16, "--quota", "64MiB") as cluster:
        cluster.run_qblock("volume", "create", "probe", "--size", "1MiB")
        probe, guest, delays = open_export("probe"), open_export("quickstart"), []
        probe.pwrite(b"a" * 4096, 0)
        guest.pwrite(b"a" * MIB, 0)
        while len(delays) < 3 and max(delays, default=0) < 3:
            cluster.wait_until_healthy()
            cluster.stop_process("node-2")
            stop_event = threading.Event()
            with ThreadPoolExecutor(WRITER_COUNT) as executor:
                futures = [executor.submit(write_until_stopped, index << 16, stop_event) for index in range(WRITER_COUNT)]
                time.sleep(0.5)
                if is_control:
                    cluster.stop_process("node-0")
                else:
                    cluster.send_signal("node-0", signal.SIGSTOP)
                stop_event.set()
                cluster.start_process("node-2")
                probe.pwrite(b"c" * 4096, 0)
                quorum_time = time.monotonic()
                delays.append(round(max(future.result() for future in futures) - quorum_time, 1))
            if is_control:
                cluster.start_process("node-0")
            cluster.send_signal("node-0", signal.SIGCONT)
        return max(delays) < 3, f"seconds from the majority's return to the last acknowledgement: {delays}"


run_reproduction(check_product)
