#!/usr/bin/env python3
"""`volume export` opens a snapshot while the controllers are paused, and is killed before they continue.

The volume must become deletable without an unlock. --control: the controllers are not paused.
"""

import os
import signal
import subprocess

from local_cluster import IS_CONTROL, MIB, LocalCluster, run_test, wait_until


def test_deletion():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        writer = cluster.open_export(0, "quickstart")
        writer.pwrite(b"\1" * MIB, 0)
        writer.shutdown()
        cluster.run_qblock("snapshot", "create", "quickstart@nightly")
        controller_names = [] if IS_CONTROL else [f"controller-{index}" for index in range(3)]
        for name in controller_names:
            cluster.send_signal(name, signal.SIGSTOP)
        command = [os.environ["QBLOCK"], "volume", "export", "quickstart@nightly", "-", "--cluster", cluster.directory]
        export = subprocess.Popen(command, stdout=subprocess.PIPE)
        cluster.clients.append(export)
        assert export.stdout.read(1) == b"\1"
        export.kill()
        export.wait()
        for name in controller_names:
            cluster.send_signal(name, signal.SIGCONT)
        errors = []

        def delete_volume():
            result = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
            errors.append(result.stderr.strip())
            return result.returncode == 0

        try:
            wait_until(delete_volume, 40)
        except TimeoutError:
            return True, f"the deletion is refused: {errors[-1]}"
        return False, "the volume was deleted"


run_test(test_deletion)
