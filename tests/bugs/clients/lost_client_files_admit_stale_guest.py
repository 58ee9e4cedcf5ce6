#!/usr/bin/env python3
"""A dead gateway's volume is deleted with --force and created again. The gateway loses its claim file, and the
controllers lose their disks.

The stale guest's write to the new volume must be refused. --control: the gateway keeps that file.
"""

import os
import shutil
import signal

from local_cluster import IS_CONTROL, LocalCluster, run_test, wait_until, SHORT_RECONNECT_SECONDS

CONTROLLERS = [f"controller-{index}" for index in range(3)]


def test_stale_guest():
    with LocalCluster(quota="64MiB") as cluster:
        stale_guest = cluster.start_qemu(0, "quickstart", SHORT_RECONNECT_SECONDS)
        stale_guest.check_command("write -P 1 0 4k")
        cluster.stop_gateway(0, signal.SIGKILL)
        cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 4k")
        guest.process.communicate(b"quit\n")
        process_ids = [cluster.get_process_id(name) for name in CONTROLLERS]
        for name in CONTROLLERS:
            cluster.send_signal(name, signal.SIGKILL)
        wait_until(lambda: not any(map(cluster.is_cluster_process, process_ids)))
        for name in CONTROLLERS:
            shutil.rmtree(f"{cluster.directory}/{name}/data")
            # An exiting process can still hold its port and its lock.
            wait_until(lambda: cluster.run_qblock("cluster", "start-process", name, check=False).returncode == 0)
        cluster.run_qblock("controller", "rebuild", "--yes")
        if not IS_CONTROL:
            os.remove(f"{cluster.directory}/gateway-0/claims")
        cluster.start_gateway(0)
        error = stale_guest.run_command("write -P 0xaa 0 4k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the acknowledged 0xbb reads as {value:#x}; the stale write has {error=}"


run_test(test_stale_guest)
