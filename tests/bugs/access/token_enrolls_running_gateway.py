"""A7: a token must not enroll the name of a running gateway, also while the controllers change their leader.

--control leaves the leader running.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from installed_cluster import IS_CONTROL, InstalledCluster, run_test

GATEWAY_NAMES = ["hv-0", "hv-1", "hv-2"]


def test_enrollment():
    with InstalledCluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.install(GATEWAY_NAMES)
        for round_index in range(6):
            time.sleep(3)
            leader_name = cluster.get_leader_name()
            if not IS_CONTROL:
                cluster.stop_process(leader_name)

            def enroll(name):
                return cluster.enroll_process("gateway", name, f"second-{name}", check=False)

            results = dict(zip(GATEWAY_NAMES, executor.map(enroll, GATEWAY_NAMES)))
            assert all(cluster.processes[name].poll() is None for name in GATEWAY_NAMES), "a gateway has exited"
            if enrolled_names := [name for name, result in results.items() if result.returncode == 0]:
                return False, f"round {round_index}: the token enrolled the running gateways {enrolled_names}"
            if not IS_CONTROL:
                cluster.start_process(leader_name)
        return True, "every enrollment of a running name was refused"


run_test(test_enrollment)
