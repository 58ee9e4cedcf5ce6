#!/usr/bin/env python3
"""gateway-1 runs in its own PID namespace, as in a container, and has a reader. A guest writes on gateway-0, migrates to
gateway-1 and writes. The gateway is killed and restarts. There is no failover.

Expected (N7): the guest's next write succeeds. --control: the gateway is in the guest's PID namespace.
"""

import os
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def restart_gateway(cluster):
    cluster.stop_gateway(1, signal.SIGKILL)
    time.sleep(1)
    executable, wrapper_path = os.environ["QBLOCK"], f"{cluster.directory}/wrapper"
    with open(wrapper_path, "w") as file:
        file.write(f'#!/bin/sh\nexec unshare --pid --mount-proc --kill-child {executable} "$@"\n')
    os.chmod(wrapper_path, 0o755)
    os.environ["QBLOCK"] = executable if IS_CONTROL else wrapper_path
    cluster.start_gateway(1)
    os.environ["QBLOCK"] = executable


def test_restart():
    with LocalCluster(quota="64MiB") as cluster:
        restart_gateway(cluster)
        cluster.start_qemu(1, "quickstart").check_command("read 0 4k")
        cluster.attach_guest(0)
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        guest.check_command("write -P 2 0 4k")
        restart_gateway(cluster)
        error = guest.run_command("write -P 3 0 4k")
        return bool(error), f"write after the restart: {error or 'applied'}"


run_test(test_restart)
