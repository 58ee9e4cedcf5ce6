"""A handshake that ends during a reload can cancel it, although it gets 1 s (docs/nbd.md#reloading).

A client finishes its handshake 0.3 s after SIGHUP. The fault is a race, so this is repeated for up to 120 s.
"""

import contextlib
import time

import nbd
from gateway_reload import reload_gateway
from separate_processes import MIB, Cluster, run_scenario


def list_failures():
    with Cluster(quota="64M") as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", MIB)

        def finish_handshake():
            time.sleep(0.3)
            # The gateway closes a handshake that takes over 1 s.
            with contextlib.suppress(nbd.Error):
                handle.opt_go()

        deadline, reload_count = time.monotonic() + 120, 0
        while time.monotonic() < deadline:
            handle, reload_count = nbd.NBD(), reload_count + 1
            handle.set_opt_mode(True)
            handle.connect_uri(cluster.get_uri("disk"))
            cancellation = reload_gateway(cluster, finish_handshake)
            if "a request has started after the connections were paused" in (cancellation or ""):
                return [f"a handshake has cancelled reload {reload_count}"]
            with contextlib.suppress(nbd.Error):
                handle.shutdown()
        return []


run_scenario(list_failures)
