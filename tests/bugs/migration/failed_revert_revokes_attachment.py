#!/usr/bin/env python3
"""Promise: a command that fails with `unavailable` or "has not run" has changed nothing (docs/api.md, "Errors").

Trigger: a forced revert of a volume whose guest writes with an attachment ID, while two of three nodes are stopped.
Expected: the error is `outcome_unknown` and names the revocation.
"""

import json

from separate_processes import Cluster, run_scenario


def list_failures():
    with Cluster() as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        cluster.run_qblock("snapshot", "create", "disk@first")
        export_name = cluster.get_json("volume", "attach", "disk", "--gateway", "gateway-0")["export_name"]
        guest = cluster.open_export(export_name)
        guest.pwrite(b"g" * 4096, 0)
        for name in ["node-0", "node-1"]:
            cluster.stop_process(name)
        result = cluster.run_qblock("--json", "snapshot", "revert", "disk@first", "--yes", "--force", check=False)
        error = json.loads(result.stderr.splitlines()[-1])["error"]
        assert not cluster.get_json("volume", "info", "disk")["attachments"], "the ID is not revoked"
        is_reported = error["code"] == "outcome_unknown" and "revoked" in error["message"]
        return [] if is_reported else [f"the ID is revoked, but {error=}"]


run_scenario(list_failures)
