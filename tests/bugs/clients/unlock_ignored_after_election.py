#!/usr/bin/env python3
"""A gateway is locked by the reuse of a name. A successful `volume unlock` after an election must end that lock.

--control: no election.
"""

import json
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test


def test_unlock():
    with LocalCluster(gateway_count=1) as cluster:
        guest = cluster.start_qemu(0, "quickstart")
        guest.check_command("write -P 1 0 64k")
        cluster.restart_gateway(0)
        guest.kill_process()
        cluster.run_qblock("volume", "delete", "quickstart", "--yes", "--force")
        cluster.run_qblock("volume", "create", "quickstart", "--size", "1G")
        if not IS_CONTROL:
            controllers = json.loads(cluster.run_qblock("controller", "list", "--json").stdout)
            cluster.send_signal(next(item["name"] for item in controllers if item["is_leader"]), signal.SIGKILL)
        output = cluster.run_qblock("volume", "unlock", "quickstart").stdout.strip()
        time.sleep(6)
        error = cluster.start_qemu(0, "quickstart").run_command("write -P 2 0 64k")
        return bool(error), f"after {output!r}, a new guest has {error=}"


run_test(test_unlock)
