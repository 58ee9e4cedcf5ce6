#!/usr/bin/env python3
"""A displaced gateway serves a snapshot of the volume and restarts. Its stale guest must still be refused.

--control: nobody opens the snapshot.
"""

import signal
import subprocess
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_stale_guest():
    with LocalCluster() as cluster:
        stale_guest = cluster.start_qemu(0, "quickstart")
        stale_guest.check_command("write -P 1 0 64k")
        cluster.run_qblock("snapshot", "create", "quickstart@nightly")
        cluster.gateways[0].send_signal(signal.SIGSTOP)
        guest = cluster.start_qemu(1, "quickstart")
        guest.check_command("write -P 0xbb 0 64k")
        cluster.gateways[0].send_signal(signal.SIGCONT)
        time.sleep(2)
        assert stale_guest.run_command("write -P 0xaa 0 64k"), "the stale guest wrote before the restart"
        if not IS_CONTROL:
            subprocess.run(
                ["qemu-img", "info", cluster.get_uri(0, "quickstart@nightly")], check=True, stdout=subprocess.DEVNULL
            )
        guest.process.communicate(b"quit\n")
        cluster.restart_gateway(0)
        error = stale_guest.run_command("write -P 0xaa 0 64k")
        content = cluster.open_export(1, "quickstart").pread(1, 0)
        return content != b"\xbb", f"stale write error={error!r}, content={content.hex()} (acknowledged: bb)"


run_test(test_stale_guest)
