#!/usr/bin/env python3
"""A remote TCP backup of quickstart@nightly is killed with an unread reply. The snapshot is deleted without --force and
created again. There is no fault.

Expected (N1, N5, B4): the next backup reads it. --control: the first backup has read its reply.
"""

import select
import time

import nbd
from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, wait_until
from tcp_guest import use_remote_address


def test_backup():
    with LocalCluster(quota="64MiB") as cluster:
        address = cluster.get_listen_address("gateway-1")
        use_remote_address(cluster, 1)
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 4k")
        cluster.run_qblock("snapshot", "create", "quickstart@nightly")
        reader = nbd.NBD()
        reader.connect_uri(f"nbd://{address}/quickstart@nightly")
        reader.pread(4096, 0)
        if not IS_CONTROL:
            reader.aio_pread(nbd.Buffer(4096), 0)
            assert select.select([reader.aio_get_fd()], [], [], 90)[0]
        del reader
        time.sleep(2)
        wait_until(lambda: not cluster.run_qblock("snapshot", "delete", "quickstart@nightly", "--yes", check=False).returncode, 15)
        cluster.run_qblock("snapshot", "create", "quickstart@nightly")
        errors = []
        for _ in range(3):
            reader = nbd.NBD()
            reader.connect_uri(f"nbd://{address}/quickstart@nightly")
            try:
                assert reader.pread(1, 0)[0] == 1
            except nbd.Error as error:
                errors.append(error.errno)
            reader.shutdown()
            time.sleep(1)
        return bool(errors), f"three later backups: {errors=}"


enter_network_namespace()
run_test(test_backup)
