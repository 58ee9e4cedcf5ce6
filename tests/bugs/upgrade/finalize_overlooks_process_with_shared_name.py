"""`upgrade finalize` is refused until every process is ready (docs/operate.md).

Trigger: two API servers have a certificate named `api`, and only one runs the synthetic next build.

Expected: the command is refused for 20 s, and succeeds once the other server has stopped.
"""

import os

from api_server import start_api_server
from separate_processes import Cluster, run_scenario, wait_until

NEXT_BUILD = {**os.environ, "QBLOCK_TEST_NEXT_BUILD": "1"}


def list_failures():
    with Cluster(quota="64M", gateway_count=0, group_count=16) as cluster:
        cluster.start_all_processes(env=NEXT_BUILD)
        start_api_server(cluster, "api-0", "api")
        start_api_server(cluster, "api-1", "api", NEXT_BUILD)

        def finalize_upgrade():
            return cluster.run_qblock("upgrade", "finalize", "--yes", env=NEXT_BUILD, check=False).returncode == 0

        if wait_until(finalize_upgrade, 20):
            return ["finalized beside an API server of the earlier release"]
        cluster.stop_process("api-0")
        return [] if wait_until(finalize_upgrade, 90) else ["the stopped API server still blocks the finalization"]


run_scenario(list_failures)
