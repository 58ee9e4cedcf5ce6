#!/usr/bin/env python3
"""Promise: no guest reads on across a revert (docs/guarantees.md).

Trigger: a guest has a read-only disk by bare name. The volume is reverted by force, and the guest is migrated.
Expected: the hook admits the guest before the revert, and refuses it afterwards.
"""

from libvirt_hook import format_definition, run_hook
from separate_processes import Cluster, run_scenario


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        cluster.run_qblock("snapshot", "create", "disk@empty")
        guest = cluster.open_export("disk")
        guest.pread(512, 0)
        definition = format_definition(cluster, 1, ["disk"], "<readonly/>")
        run_hook(cluster, 1, [], definition=definition).check_returncode()
        cluster.run_qblock("snapshot", "revert", "disk@empty", "--yes", "--force")
        result = run_hook(cluster, 1, [], definition=definition)
        return [] if "must not migrate" in result.stderr else [f"the hook has admitted the guest: {result}"]


run_scenario(list_failures)
