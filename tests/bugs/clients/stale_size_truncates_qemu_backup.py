#!/usr/bin/env python3
"""A volume is resized and written while a gateway is cut off. QEMU connects to that gateway before the partition ends,
and runs `blockdev-backup` afterwards.

The job must fail or be complete. --control: QEMU connects after the partition. Requires root.
"""

import json
import subprocess
import threading
import time

from local_cluster import IS_CONTROL, MIB, LocalCluster, enter_network_namespace, run_test, wait_until


def test_backup():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "desktop", "--size", "8M")
        time.sleep(2)
        cluster.partition_gateway(1)
        # The reply to the running poll still arrives.
        time.sleep(1.5)
        cluster.run_qblock("volume", "resize", "desktop", "--size", "16M")
        handle = cluster.open_export(0, "desktop")
        for offset in (0, 15 * MIB):
            handle.pwrite(b"x", offset)
        handle.shutdown()
        if IS_CONTROL:
            cluster.remove_partitions()
            time.sleep(8)
        command = ["qemu-storage-daemon", "--chardev", "stdio,id=qmp", "--monitor", "qmp"]
        qemu = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        cluster.clients.append(qemu)

        def run_qmp(name, arguments=None):
            print(json.dumps({"execute": name, "arguments": arguments or {}}), file=qemu.stdin)
            for reply in map(json.loads, qemu.stdout):
                if "error" in reply:
                    raise RuntimeError(f"{name=} failed: {reply}")
                if "return" in reply:
                    return reply["return"]

        run_qmp("qmp_capabilities")
        server = {"type": "unix", "path": cluster.get_socket_path(1)}
        # The handshake waits for the end of the partition, unless the gateway answers from its cache.
        partition_timer = threading.Timer(6, cluster.remove_partitions)
        if not IS_CONTROL:
            partition_timer.start()
        run_qmp("blockdev-add", {"driver": "nbd", "node-name": "disk", "server": server, "export": "desktop"})
        if not IS_CONTROL:
            partition_timer.join()
            time.sleep(8)
        size_bytes, path = (
            run_qmp("query-named-block-nodes")[0]["image"]["virtual-size"],
            f"{cluster.directory}/copy.raw",
        )
        with open(path, "wb") as file:
            file.truncate(size_bytes)
        run_qmp("blockdev-add", {"driver": "file", "node-name": "copy", "filename": path})
        run_qmp(
            "blockdev-backup",
            {"job-id": "job", "device": "disk", "target": "copy", "sync": "full", "auto-dismiss": False},
        )
        wait_until(lambda: run_qmp("query-jobs")[0]["status"] == "concluded")
        if error := run_qmp("query-jobs")[0].get("error"):
            return False, f"the job failed: {error}"
        with open(path, "rb") as file:
            return (
                size_bytes != 16 * MIB,
                f"the job succeeded with {size_bytes=} of {16 * MIB}, first byte {file.read(1)}",
            )


enter_network_namespace()
run_test(test_backup)
