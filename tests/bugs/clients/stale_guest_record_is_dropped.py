#!/usr/bin/env python3
"""After a failover, a new guest is refused on the repaired gateway and stops. The volume is then deleted and created again.

The idle stale guest's write must be refused. --rebuild: instead, the volume is replaced while the gateway is down, and
the controllers are rebuilt. --control: no new guest, or no rebuild.
--tcp: the stale guest uses TCP.
--late-create: the rebuild precedes the creation of the new volume.
"""

import shutil
import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test, SHORT_RECONNECT_SECONDS
from tcp_guest import start_guest


def run_guest(cluster, index):
    guest = cluster.start_qemu(index, "quickstart")
    guest.check_command("write -P 0xbb 0 64k")
    guest.process.communicate(b"quit\n")


def rebuild_controllers(cluster):
    names = [f"controller-{index}" for index in range(3)]
    for name in names:
        cluster.send_signal(name, signal.SIGKILL)
    time.sleep(0.5)
    for name in names:
        shutil.rmtree(f"{cluster.directory}/{name}/data")
        cluster.run_qblock("cluster", "start-process", name)
    cluster.run_qblock("controller", "rebuild", "--yes")


def test_stale_guest():
    has_rebuild = "--rebuild" in sys.argv
    with LocalCluster() as cluster:
        stale_guest = start_guest(cluster, 0, "quickstart", SHORT_RECONNECT_SECONDS)
        stale_guest.check_command("write -P 1 0 64k")
        cluster.stop_gateway(0, signal.SIGKILL)
        run_guest(cluster, 1)
        if not has_rebuild:
            cluster.start_gateway(0)
            if not IS_CONTROL:
                later_guest = cluster.start_qemu(0, "quickstart")
                assert later_guest.run_command("write 0 64k"), "the displaced gateway has written"
                later_guest.process.communicate(b"quit\n")
        deletion = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
        needs_force = has_rebuild
        assert deletion.returncode == (1 if needs_force else 0), f"{needs_force=}, {deletion=}"
        if needs_force:
            assert "gateway-0" in deletion.stderr, deletion.stderr
            cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
        if "--late-create" in sys.argv:
            rebuild_controllers(cluster)
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        run_guest(cluster, 1)
        if has_rebuild:
            if not IS_CONTROL and "--late-create" not in sys.argv:
                rebuild_controllers(cluster)
            cluster.start_gateway(0)
        error = stale_guest.run_command("write -P 0xaa 0 64k")
        value = cluster.open_export(1, "quickstart").pread(1, 0)[0]
        return value != 0xBB, f"the new volume's acknowledged 0xbb reads as {value:#x}; the stale write has {error=}"


run_test(test_stale_guest)
