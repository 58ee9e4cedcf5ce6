"""O9, C6: a maintenance hold of one hour must last, whichever controller leads.

The other two controllers' wall clocks are two hours ahead (libfaketime, from Debian's package); the leader then stops.
--control gives them the correct time.
"""

import glob
import os
import subprocess
import time

from installed_cluster import IS_CONTROL, InstalledCluster, run_test, wait_until
from preconditions import PreconditionError, repeat_setup


@repeat_setup
def test_hold():
    # libfaketime names its shared memory by the process ID, which repeats in each PID namespace.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    environment = os.environ | {
        "LD_PRELOAD": library,
        "FAKETIME": "+0" if IS_CONTROL else "+2h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with InstalledCluster(node_count=4) as cluster:
        cluster.install(gateway_names=())
        leader_name = cluster.get_leader_name()
        for name in {f"controller-{index}" for index in range(3)} - {leader_name}:
            cluster.stop_process(name)
            cluster.start_process(name, env=environment)
            time.sleep(2)
        if cluster.get_leader_name() != leader_name:
            raise PreconditionError("the leader changed before the hold")
        cluster.run_qblock("config", "set", "replacement_grace_period", "6s")
        cluster.run_qblock("maintenance", "hold", "--host", "store-3", "--duration", "1h")
        cluster.stop_process("node-3")
        time.sleep(6)
        cluster.stop_process(leader_name)
        is_dead = wait_until(lambda: any(node["state"] == "dead" for node in cluster.get_status().get("nodes", [])), 20)
        return not is_dead, "node-3 was replaced within 30 s of a hold of one hour" if is_dead else "the hold lasted"


run_test(test_hold)
