"""A guest migrates twice without a write in between, after a SIGTERM restart of its first gateway. No write may fail.

Default: it migrates back, and the source writes during that migration.
--cold: the first move is a stop and a start instead of a migration.
--onward: it migrates to a third gateway, which restarts during that migration.
--tcp: the guests use the TCP listeners.
--control: the first gateway does not restart.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, run_test
from tcp_guest import start_guest


def test_guest():
    with LocalCluster(gateway_count=3) as cluster:

        def start_destination(index, source_index):
            cluster.run_qblock("volume", "transfer", "quickstart", "--to", f"gateway-{index}", "--from", f"gateway-{source_index}")
            return start_guest(cluster, index, "quickstart")

        cluster.attach_guest(0)
        first = start_guest(cluster, 0, "quickstart")
        first.check_command("write 0 64k")
        if not IS_CONTROL:
            cluster.restart_gateway(0)
        if "--cold" in sys.argv:
            first.kill_process()
            cluster.attach_guest(1)
            source = start_guest(cluster, 1, "quickstart")
        else:
            source = start_destination(1, 0)
            first.kill_process()
        source.check_command("read 0 64k")
        time.sleep(6)
        destination = start_destination(2 if "--onward" in sys.argv else 0, 1)
        time.sleep(1)
        if "--onward" in sys.argv:
            cluster.restart_gateway(2)
            time.sleep(5)
        errors = [source.run_command("write 0 64k"), destination.run_command("write 0 64k")]
        return any(errors), f"writes of the source and the destination: errors={errors}"


run_test(test_guest)
