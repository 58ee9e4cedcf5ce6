"""A reload proceeds although the next executable cannot reach the cluster, and the guests' requests then fail.

The gateway's configuration names the credentials of another cluster, in which it has the same name. An expired
certificate has the same effect. The reload must be cancelled, or else a read must succeed (docs/nbd.md#reloading).

--control keeps the configuration.
"""

import sys

from gateway_reload import reload_gateway
from guest_requests import describe_failure, open_attachment, start_read, write_stripes
from preconditions import PreconditionError, repeat_setup
from separate_processes import MIB, Cluster, run_scenario


@repeat_setup
def list_failures():
    with Cluster() as other_cluster, Cluster(quota="64M") as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", MIB)
        handle = open_attachment(cluster, "disk")
        write_stripes(handle, [0])
        if "--control" not in sys.argv:
            directory = f"{other_cluster.directory}/gateway-0"
            cluster.update_settings("gateway-0", cluster=directory, socket=cluster.get_socket_path())
        cancellation = reload_gateway(cluster)
        if cancellation and "cannot continue this gateway" not in cancellation:
            raise PreconditionError(cancellation)
        failure = describe_failure(handle, start_read(handle, 0), 20)
        return [f"the read after the reload got {failure}"] if failure else []


run_scenario(list_failures)
