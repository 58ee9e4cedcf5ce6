#!/usr/bin/env python3
"""Guests migrate, and their new gateway is killed before their first write. Each is started again on the source,
which is still attached, and its first write coincides with a snapshot.

When the killed gateway returns, the stale guests' writes must be refused. --control: no snapshot.
"""

import os
import signal
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test

VOLUME_COUNT = 8


def test_failover():
    with LocalCluster() as cluster:
        names, sources, stale_guests = [f"desktop-{index}" for index in range(VOLUME_COUNT)], [], []
        for name in names:
            cluster.run_qblock("volume", "create", name, "--size", "1M")
            sources.append(cluster.start_qemu(0, name))
            sources[-1].check_command("write -P 1 0 4k")
            cluster.run_qblock("volume", "transfer", name, "--to", "gateway-1")
            stale_guests.append(cluster.start_qemu(1, name))
        for source in sources:
            source.process.communicate(b"quit\n")
        cluster.stop_gateway(1, signal.SIGKILL)
        for guest in stale_guests:
            guest.process.stdin.write(b"write -P 0xaa 0 4k\n")
        time.sleep(6)
        for index, name in enumerate(names):
            guest = cluster.start_qemu(0, name)
            command = [os.environ["QBLOCK"], "snapshot", "create", f"{name}@backup", "--cluster", cluster.directory]
            # A pause of 0.3 s makes the seal request and the write reach the gateway together.
            cluster.gateways[0].send_signal(signal.SIGSTOP)
            with subprocess.Popen(["true"] if IS_CONTROL else command, stdout=subprocess.DEVNULL):
                time.sleep(0.3)
                cluster.gateways[0].send_signal(signal.SIGCONT)
                time.sleep(0.0005 * index)
                guest.check_command("write -P 0xbb 0 4k")
        cluster.start_gateway(1)
        for guest in stale_guests:
            guest.read_output(60)
        lost_count = sum(cluster.open_export(0, name).pread(1, 0)[0] != 0xBB for name in names)
        return lost_count > 0, f"stale guests overwrote acknowledged data in {lost_count} of {VOLUME_COUNT} volumes"


run_test(test_failover)
