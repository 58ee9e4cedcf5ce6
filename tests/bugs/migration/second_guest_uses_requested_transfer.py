#!/usr/bin/env python3
"""Promise: a guest that boots never uses the transfer of a migration, and an incoming guest does (docs/fleet.md).

Trigger: libvirt calls the hook on gateway-1 with `migrate`, and no `release` follows.
  default       Another hook has refused the migration. A guest then starts from an earlier definition.
  --offline     The migration was offline, so the guest starts from the definition that the hook has returned.
  --idle        As the default, while the running guest has no connection.
  --crash       The incoming guest had started when its hypervisor crashed.
  --other-name  The second guest has another name, and starts during the migration.

Expected: the hook or the gateway refuses the second guest, and the first one writes and migrates.
"""

import sys

import nbd
from libvirt_hook import run_hook
from separate_processes import Cluster, run_scenario, write_file


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        export_name = cluster.get_json("volume", "attach", "disk", "--gateway", "gateway-0")["export_name"]
        guest = cluster.open_export(export_name)
        guest.pwrite(b"a" * 512, 0)
        if "--idle" in sys.argv:
            guest.shutdown()

        def call_hook(operation, **options):
            return run_hook(cluster, 1, [export_name], operation, **options)

        def request_migration():
            result = call_hook("migrate")
            result.check_returncode()
            return result.stdout

        definition = request_migration()
        if "--offline" in sys.argv:
            write_file(f"{cluster.directory}/gateway-1/guest.xml", definition)
        elif "--crash" in sys.argv or "--other-name" in sys.argv:
            call_hook("start", definition=definition).check_returncode()
        incoming_guest = cluster.open_export(export_name, 1) if "--other-name" in sys.argv else None
        options = {
            "definition": definition if "--offline" in sys.argv else None,
            "guest_name": "copy" if "--other-name" in sys.argv else "guest",
        }
        for _ in range(2):
            if call_hook("start", **options).returncode == 0:
                try:
                    cluster.open_export(export_name, 1)
                    return ["a second guest has started with the ID"]
                except nbd.Error:
                    pass
            call_hook("release", **options).check_returncode()

        cluster.open_export(export_name).pwrite(b"b" * 512, 0)
        if not incoming_guest:
            call_hook("start", definition=request_migration()).check_returncode()
            incoming_guest = cluster.open_export(export_name, 1)
        incoming_guest.pwrite(b"c" * 512, 0)
        return []


run_scenario(list_failures)
