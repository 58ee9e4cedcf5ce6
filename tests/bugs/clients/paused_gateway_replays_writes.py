#!/usr/bin/env python3
"""Like fenced_gateway_replays_writes.py, with SIGSTOP as the only fault. It needs no root.

gateway-0 is paused under a load of 16 writes of 2 MiB, and its client is killed. A client of
gateway-1 fences it, overwrites the range and disconnects. Then gateway-0 resumes.

--control kills gateway-0 instead of resuming it.
"""

import signal
import subprocess
import time

from local_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, run_test, wait_until

VOLUME_MIB = 32


def test_paused_gateway():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", f"{VOLUME_MIB}M")
        old_guest = subprocess.Popen(
            [
                "qemu-img",
                "bench",
                "-f",
                "raw",
                "-w",
                "--pattern=0xaa",
                "-s",
                "2M",
                "-d",
                "16",
                "-c",
                "1000000",
                cluster.get_uri(0, "disk"),
            ],
            stdout=subprocess.DEVNULL,
        )
        cluster.clients.append(old_guest)
        wait_until(lambda: cluster.get_volume_info("disk").get("holder"))
        time.sleep(1.5)
        if old_guest.poll() is not None:
            raise RuntimeError(f"qemu-img bench exited with returncode={old_guest.returncode}")
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        old_guest.kill()

        new_guest = cluster.start_qemu(1, "disk")
        new_guest.check_command(f"write -P 0xbb 0 {VOLUME_MIB}M")
        new_guest.check_command(f"read -P 0xbb 0 {VOLUME_MIB}M")
        new_guest.process.communicate(b"quit\n")
        cluster.gateways[0].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        time.sleep(5)

        reader = cluster.open_export(1, "disk")
        offsets = range(0, VOLUME_MIB * MIB, BLOCK_BYTES)
        lost_count = sum(reader.pread(BLOCK_BYTES, offset) != b"\xbb" * BLOCK_BYTES for offset in offsets)
        return lost_count > 0, f"{lost_count} of {len(offsets)} acknowledged blocks lost"


run_test(test_paused_gateway)
