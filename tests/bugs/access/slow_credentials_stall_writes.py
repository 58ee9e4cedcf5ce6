"""A slow credentials directory must not delay the thread that serves the volumes.

strace delays each open of identity.pem by 3 s, and one node restarts. --control omits the delay.
QBLOCK names the binary. Exits with 1 if a write on an established NBD connection takes over 2 s.
"""

import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import nbd

PORT = os.environ.get("NBD_PORT", "10809")


def create_command(*arguments):
    return [os.environ["QBLOCK"], *arguments, "--cluster", directory]


def read_process_id(name):
    return Path(directory, name, "pid").read_text().split()[0]


def measure_longest_write(handle, duration_seconds):
    longest_seconds, deadline = 0, time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < deadline:
        handle.pwrite(b"x" * 4096, 0)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return longest_seconds


with tempfile.TemporaryDirectory() as directory:
    options = ["--detach", "--nodes", "3", "--quota", "64MiB", "--nbd-port", PORT]
    subprocess.run(create_command("cluster", "up", *options), check=True, capture_output=True)
    try:
        handle = nbd.NBD()
        handle.connect_uri(f"nbd://127.0.0.1:{PORT}/quickstart")
        measure_longest_write(handle, 2)
        delay = "1" if "--control" in sys.argv else "3s"
        options = ["-P", f"{directory}/gateway-0/identity.pem", "-e", f"inject=openat:delay_enter={delay}"]
        tracer = subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *options, "-p", read_process_id("gateway-0")])
        os.kill(int(read_process_id("node-2")), signal.SIGKILL)
        measure_longest_write(handle, 1)
        restart = subprocess.Popen(create_command("cluster", "start-process", "node-2"), stdout=subprocess.DEVNULL)
        longest_seconds = measure_longest_write(handle, 12)
        tracer.terminate()
        tracer.wait()
        restart.wait()
        handle.shutdown()
    finally:
        subprocess.run(create_command("cluster", "down"), check=True, capture_output=True)
print(f"{'BUG' if longest_seconds > 2 else 'OK'}: longest_seconds={longest_seconds:.2f}")
sys.exit(int(longest_seconds > 2))
