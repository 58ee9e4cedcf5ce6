#!/usr/bin/python3
"""The stopped cluster returns to a backup that lacks a volume, whose idle guest outlives the restore.

Expected (B1, V7): the guest of the lost volume cannot write to a new volume of that name, and a new guest can after the unlock.
"""

import contextlib
import signal
import subprocess

import nbd
from local_cluster import CONTROLLERS, LocalCluster, read_generations, run_scenario, wait_until, write_generation

NAMES = [*(f"node-{index}" for index in range(3)), *CONTROLLERS, "gateway-0", "gateway-1"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16, "--gateways", 2) as cluster:
        socket_path = cluster.directory / "nbd.sock"
        uri = f"nbd+unix:///desktop?socket={socket_path}"
        with open(cluster.directory / "gateway-1/config.toml", "a") as file:
            file.write(f'socket = "{socket_path}"\n')

        def is_volume_known():
            result = subprocess.run(["qemu-img", "info", uri], capture_output=True, text=True)
            return not result.returncode or "volume unlock" in result.stderr

        def create_volume():
            cluster.wait_until_healthy()
            cluster.run_command("volume", "create", "desktop", "--size", "8MiB")
            assert wait_until(is_volume_known, 60)

        def connect_guest():
            guest = nbd.NBD()
            guest.connect_uri(uri)
            return guest

        cluster.kill_processes("monitor-0", *NAMES, signal_number=signal.SIGTERM)
        for name in NAMES:
            cluster.save_image(name, "image")
        cluster.start_processes(*NAMES)
        create_volume()
        guest = connect_guest()
        write_generation(guest, 1, 1)
        cluster.kill_processes(*NAMES, signal_number=signal.SIGTERM)
        cluster.restore_cluster(NAMES, "image")
        create_volume()
        with contextlib.suppress(nbd.Error):
            write_generation(connect_guest(), 2, 1)
        cluster.run_command("volume", "unlock", "--all")
        if set(read_generations(cluster.open_volume("desktop"), 1)) != {0}:
            return "the lost volume's guest has written to the new volume"
        subprocess.run(["qemu-io", "-f", "raw", "-c", "write 0 4k", uri], capture_output=True, check=True)
    return None


run_scenario(run_test)
