#!/usr/bin/env python3
"""A TCP guest's host dies. The operator reverts the volume with --force (--detach: detaches it), unlocks it and
starts a new guest through the same gateway. 60 s after the failure, the old connection times out.

The new guest's writes must succeed, also after it reconnects. --control: the old connection is closed.
"""

import os
import socket
import subprocess
import sys
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, try_write


def open_tcp_export(cluster):
    handle = nbd.NBD()
    handle.connect_uri(f"nbd://{cluster.get_listen_address('gateway-0')}/quickstart")
    return handle


def drop_packets(handle):
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        port = connection.getsockname()[1]
    rules = (
        "table inet partition {\n chain clients {\n type filter hook input priority 0;\n"
        f" tcp dport {port} drop\n tcp sport {port} drop\n }}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def test_timeout():
    with LocalCluster(gateway_count=1) as cluster:
        cluster.run_qblock("snapshot", "create", "quickstart@base")
        old_guest = open_tcp_export(cluster)
        old_guest.pwrite(b"\1" * 4096, 0)
        old_guest.shutdown() if IS_CONTROL else drop_packets(old_guest)
        start_time = time.monotonic()
        if "--detach" in sys.argv:
            cluster.run_qblock("volume", "detach", "quickstart", "--force")
        else:
            cluster.run_qblock("snapshot", "revert", "quickstart@base", "--yes", "--force")
        cluster.run_qblock("volume", "unlock", "quickstart")
        guest = open_tcp_export(cluster)
        guest.pwrite(b"\2" * 4096, 0)
        time.sleep(max(0, start_time + 55 - time.monotonic()))
        errors = []
        while (seconds := time.monotonic() - start_time) < 70:
            if error := try_write(guest, b"\2" * 4096, 0):
                errors.append(f"{error} at {seconds:.1f} s")
        guest.shutdown()
        error = try_write(open_tcp_export(cluster), b"\3" * 4096, 0)
        print(cluster.describe_volume("quickstart"))
        return bool(errors or error), f"{len(errors)} writes failed {errors[:1] + errors[-1:]}; the next connection got error={error}"


enter_network_namespace()
run_test(test_timeout)
