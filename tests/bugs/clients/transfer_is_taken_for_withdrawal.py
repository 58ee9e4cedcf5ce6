#!/usr/bin/env python3
"""A source's gateway dies during a migration, and the guest is started on a third gateway, where it writes.

Its later migration to the repaired source must work after an unlock. --second-guest: a guest on the first destination must instead
get EPERM. --control: no migration was permitted before the failure.
"""

import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_migration():
    with LocalCluster(gateway_count=3) as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        if not IS_CONTROL:
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-1")
        cluster.stop_gateway(0, signal.SIGKILL)
        guest.kill_process()
        guest = cluster.start_qemu(2, "quickstart")
        guest.check_command("write -P 2 0 64k")
        cluster.start_gateway(0)
        time.sleep(1)
        if "--second-guest" in sys.argv:
            error = cluster.start_qemu(1, "quickstart").run_command("write -P 3 0 64k")
            return error is None, f"a second guest's write to the running guest's volume has error={error}"
        cluster.run_qblock("volume", "unlock", "quickstart")
        output = cluster.run_qblock("volume", "transfer", "quickstart", "--to", "gateway-0").stdout.strip()
        error = cluster.start_qemu(0, "quickstart").run_command("write -P 3 0 64k")
        return bool(error), f"after {output!r}, the destination's write has error={error}"


run_test(test_migration)
