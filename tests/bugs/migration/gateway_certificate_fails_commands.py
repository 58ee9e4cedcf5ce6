#!/usr/bin/env python3
"""Promise: a hypervisor runs `volume uri`, `attach`, `attach --force` and `transfer` with its gateway's directory
(docs/fleet.md, docs/cli.md).

Expected: each succeeds without a warning, and without a denied request in any log.
"""

import signal

from separate_processes import Cluster, run_command, run_scenario, wait_until


def list_failures():
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        failures = []

        def run_as_gateway(index, *arguments):
            directory = f"{cluster.directory}/gateway-{index}"
            result = run_command(cluster.binary, "--cluster", directory, "volume", *arguments, check=False)
            if result.returncode or "fence" in result.stderr:
                failures.append(f"{arguments}: {result.stderr.strip()}")
            return result.stdout

        if "nbd.sock" not in run_as_gateway(0, "uri", "disk"):
            failures.append("`volume uri` has printed no URI")
        run_as_gateway(0, "attach", "disk", "--gateway", "gateway-0")
        run_as_gateway(0, "transfer", "disk", "--to", "gateway-1")
        run_as_gateway(0, "transfer", "disk", "--to", "gateway-0")
        cluster.stop_process("gateway-0", signal.SIGKILL)
        assert wait_until(lambda: " down " in cluster.run_qblock("gateway", "list").stdout, 60)
        run_as_gateway(1, "attach", "disk", "--gateway", "gateway-1", "--force")
        denying_names = [name for name in cluster.list_names() if '"result":"denied"' in cluster.read_log(name)]
        return failures + [f"{name} has denied a request" for name in denying_names]


run_scenario(list_failures)
