#!/usr/bin/env python3
"""Two nodes are down during a rename, and later serve a gateway without controllers. The name must not yield the other volume.

--control: only one node misses the rename. Requires root.
"""

import os
import signal
import subprocess
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test

enter_network_namespace()


def test_name():
    with LocalCluster() as cluster:
        for name, label in [("desktop", b"old"), ("restored", b"new")]:
            cluster.run_qblock("volume", "create", name, "--size", "16MiB")
            handle = cluster.open_export(1, name)
            handle.pwrite(label, 0)
            handle.shutdown()
        time.sleep(2)
        node_names = ["node-0"] if IS_CONTROL else ["node-0", "node-1"]
        controller_names = [f"controller-{index}" for index in range(3)]
        for name in node_names:
            cluster.send_signal(name, signal.SIGKILL)
        cluster.partition_gateway(0)
        for arguments in [("desktop", "archive"), ("restored", "desktop")]:
            result = cluster.run_qblock("volume", "rename", *arguments, "--force", check=False)
            if result.returncode:
                return False, f"rename {arguments} was refused: {result.stderr.strip()}"
        time.sleep(2)
        for name in [*controller_names, *([] if IS_CONTROL else ["node-2"])]:
            cluster.send_signal(name, signal.SIGKILL)
        cluster.stop_gateway(1, signal.SIGKILL)
        cluster.stop_gateway(0, signal.SIGKILL)
        cluster.remove_partitions()
        for name in node_names:
            command = [os.environ["QBLOCK"], "node", "run", "--config", f"{cluster.directory}/{name}/config.toml"]
            cluster.clients.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(3)
        cluster.start_gateway(0)
        try:
            content = bytes(cluster.open_export(0, "desktop").pread(3, 0))
        except nbd.Error as error:
            return False, f"the read failed: {error}"
        return content != b"new", f"desktop reads {content!r}, expected b'new'"


run_test(test_name)
