"""Injects delays and errors into the system calls of a cluster's processes."""

import contextlib
import os
import subprocess


def create_strace_command(calls, injection):
    return ["strace", "-f", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:{injection}"]


@contextlib.contextmanager
def delay_calls(process, calls, delay_ms):
    """A node must use QBLOCK_DISK_BACKEND=thread_pool."""
    command = [*create_strace_command(calls, f"delay_enter={delay_ms}ms"), f"-p{process.pid}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            line = tracer.stderr.readline()
            assert "attached" in line, line
            yield
        finally:
            tracer.kill()
            tracer.communicate()
