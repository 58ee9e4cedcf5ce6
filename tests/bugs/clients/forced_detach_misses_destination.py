#!/usr/bin/env python3
"""A guest migrates and only reads, while another reader keeps the volume open, and so attached, on the source.

`volume detach --force` must stop the guest. --control: no other reader.
"""

import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_forced_detach():
    with LocalCluster() as cluster:
        source = cluster.start_qemu(0, "quickstart")
        source.check_command("write -P 1 0 64k")
        if not IS_CONTROL:
            cluster.start_qemu(0, "quickstart").check_command("read 0 4k")
        cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        guest = cluster.start_qemu(1, "quickstart")
        source.process.communicate(b"quit\n")
        guest.check_command("read -P 1 0 64k")
        cluster.run_qblock("volume", "detach", "quickstart", "--force")
        time.sleep(2)
        error = guest.run_command("write -P 0xee 0 64k")
        return (
            error is None,
            f"the guest's write after the forced detach: {error or 'applied'}; {cluster.describe_volume('quickstart')}",
        )


run_test(test_forced_detach)
