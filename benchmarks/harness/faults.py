"""Failures of one storage process while a job runs."""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness.cluster import Cluster

# Applies a failure until the event is set, and then reverts it.
Fault = Callable[[Cluster, threading.Event], None]

FAULT_DELAY_SECONDS = 2


def kill_node(cluster: Cluster, job_ended: threading.Event) -> None:
    os.kill(cluster.get_first_node_process_id(), signal.SIGKILL)
    job_ended.wait()
    cluster.restart_first_node()


def pause_node(
    cluster: Cluster, job_ended: threading.Event, timeout_seconds: float | None = None
) -> None:
    os.kill(cluster.get_first_node_process_id(), signal.SIGSTOP)
    job_ended.wait(timeout_seconds)
    os.kill(cluster.get_first_node_process_id(), signal.SIGCONT)


def slow_node(cluster: Cluster, job_ended: threading.Event) -> None:
    """Lets the process run for 20 ms in every 200 ms, which no failure detector notices."""
    while not job_ended.wait(0.02):
        pause_node(cluster, job_ended, timeout_seconds=0.18)


@contextmanager
def inject_fault(fault: Fault, cluster: Cluster) -> Iterator[None]:
    """Applies `fault` from `FAULT_DELAY_SECONDS` after the start of the context until its end."""
    job_ended = threading.Event()

    def apply_fault() -> None:
        if not job_ended.wait(FAULT_DELAY_SECONDS):
            fault(cluster, job_ended)

    with ThreadPoolExecutor(1) as pool:
        injection = pool.submit(apply_fault)
        try:
            yield
        finally:
            job_ended.set()
        injection.result()
