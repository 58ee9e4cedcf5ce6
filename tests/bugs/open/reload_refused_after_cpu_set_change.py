"""A gateway without a `threads` setting refuses a reload after its allowed CPUs have changed.

The next executable derives another thread count from them. The reload must succeed, because the configuration is
unchanged (docs/nbd.md#reloading). Requires 8 CPUs.

--control keeps the CPUs.
"""

import contextlib
import os
import sys

from gateway_reload import reload_gateway
from separate_processes import MIB, Cluster, run_scenario


def list_failures():
    cpus = sorted(os.sched_getaffinity(0))
    assert len(cpus) >= 8, f"8 CPUs are required: {cpus=}"
    with Cluster(quota="64M") as cluster:
        cluster.update_settings("gateway-0", threads=None)
        cluster.start_all_processes()
        cluster.create_volume("disk", MIB)
        if "--control" not in sys.argv:
            for thread_id in os.listdir(f"/proc/{cluster.processes['gateway-0'].pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cpus[-4:])
        for _ in range(5):
            cancellation = reload_gateway(cluster)
            if not cancellation or "only a restart" in cancellation:
                break
        return [cancellation] if cancellation else []


run_scenario(list_failures)
