#!/usr/bin/python3
"""The whole cluster returns to an image, and a forced detach then locks a gateway. The controllers are lost, and
restored from a `controller backup` that was saved before the return to the image and has a higher revision.

Expected (O16, V7): that gateway's writes still get `EPERM`. With --control, `controller rebuild` runs instead.
"""

import signal

import nbd
from local_cluster import CONTROLLERS, IS_CONTROL, LocalCluster, print_progress, run_scenario, write_generation

NODES = ["node-0", "node-1", "node-2"]


def list_locked_gateways(cluster):
    claims = cluster.query_json("volume", "info", "quickstart")["claims"]
    return [claim["client"] for claim in claims if claim["state"] == "locked"]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("gateway-0", "monitor-0", signal_number=signal.SIGTERM)
        cluster.kill_processes(*NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
        for name in NODES + CONTROLLERS:
            cluster.save_image(name, "image")
        cluster.start_processes(*CONTROLLERS, *NODES)
        # These commands raise the revision and the attach epoch.
        for _ in range(15):
            cluster.run_command("snapshot", "create", "quickstart@daily")
            cluster.run_command("snapshot", "delete", "quickstart@daily", "--yes")
        path = cluster.directory.parent / "backup"
        cluster.run_command("controller", "backup", path)

        cluster.kill_processes(*NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
        for name in NODES + CONTROLLERS:
            cluster.restore_machine(name, "image")
        cluster.start_processes(*CONTROLLERS, *NODES, "gateway-0")
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 1)
        cluster.run_command("volume", "detach", "quickstart", "--force")
        cluster.kill_processes("gateway-0")
        assert list_locked_gateways(cluster) == ["gateway-0"]

        cluster.restart_controllers_empty()
        arguments = ["rebuild"] if IS_CONTROL else ["restore", path]
        result = cluster.run_command("controller", *arguments, "--yes", check=False)
        print_progress(result.summary)
        if result.returncode:
            cluster.run_command("controller", "rebuild", "--yes")
        cluster.start_processes("gateway-0")
        locked_gateways = list_locked_gateways(cluster)
        handle = cluster.open_volume("quickstart")
        try:
            write_generation(handle, 2, 1)
        except nbd.Error as error:
            if error.errno != "EPERM":
                raise
            return None
        return f"the locked gateway wrote without an unlock: locked_gateways={locked_gateways}"


run_scenario(run_test)
