"""Stops processes that need not be children."""

import contextlib
import os
import select
import signal
import time

KILL_TIMEOUT_SECONDS = 120


def stop_processes(process_ids: list[int], signal_number: int = signal.SIGKILL, timeout_seconds: int = 30) -> None:
    """Signals all of `process_ids`, then waits until their last threads have exited.

    /proc/PID/cmdline is empty earlier, while the process still has its ports and locks.
    `timeout_seconds` does not apply to SIGKILL, after which only the kernel runs.
    """
    if signal_number == signal.SIGKILL:
        timeout_seconds = KILL_TIMEOUT_SECONDS
    deadline = time.monotonic() + timeout_seconds
    with contextlib.ExitStack() as cleanup:
        descriptors = {}
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                descriptors[process_id] = os.pidfd_open(process_id)
                cleanup.callback(os.close, descriptors[process_id])
                os.kill(process_id, signal_number)
        for process_id, descriptor in descriptors.items():
            if not select.select([descriptor], [], [], max(deadline - time.monotonic(), 0))[0]:
                raise TimeoutError(f"{process_id=} still runs {timeout_seconds} s after {signal_number=}")
