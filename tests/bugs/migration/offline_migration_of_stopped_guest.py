#!/usr/bin/env python3
"""Promise: a stopped guest that is moved with `virsh migrate --offline` starts after `volume transfer` (docs/fleet.md).

Expected: the hook refuses the start and names that command, which then admits the guest.
"""

from libvirt_hook import run_hook
from separate_processes import Cluster, run_scenario


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        export_name = cluster.get_json("volume", "attach", "disk", "--gateway", "gateway-0")["export_name"]
        run_hook(cluster, 1, [export_name]).check_returncode()
        command = "volume transfer disk --from gateway-0 --to gateway-1"
        if command not in (result := run_hook(cluster, 1, [export_name], "start")).stderr:
            return [f"the start is not refused with its remedy: {result.stderr}"]
        run_hook(cluster, 1, [export_name], "release").check_returncode()
        cluster.run_qblock(*command.split())
        if (result := run_hook(cluster, 1, [export_name], "start")).returncode:
            return [f"the remedy has no effect: {result.stderr}"]
        cluster.open_export(export_name, 1).pwrite(b"a" * 512, 0)
        return []


run_scenario(list_failures)
