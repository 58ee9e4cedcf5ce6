#!/usr/bin/env python3
"""Promise: a guest that boots never uses the transfer of a migration (docs/fleet.md).

  default  A migration's destination crashes after its QEMU has connected. The guest's copy there starts while the
           cluster does not reply (no network yet). With --offline, an offline migration replaces the crashed one.
  --idle   The source's gateway has restarted, so the idle guest has no connection. Its migration is cancelled, with
           `release`. The copy then starts.
  --control  Leaves out the cluster's pause or the restart.
"""

import signal
import sys

import nbd
from libvirt_hook import run_hook
from qemu_io import QemuIo
from separate_processes import Cluster, print_progress, run_scenario, write_file


def list_failures():
    has_trigger, is_idle = "--control" not in sys.argv, "--idle" in sys.argv
    with Cluster(gateway_count=2) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        export_name = cluster.get_json("volume", "attach", "disk", "--gateway", "gateway-0")["export_name"]
        source = QemuIo(cluster.get_socket_path(0), export_name)
        source.check_command("write -P 1 0 64k")
        if is_idle and has_trigger:
            cluster.restart_process("gateway-0")
            cluster.wait_until_healthy()
        definition = run_hook(cluster, 1, [export_name]).stdout
        if "--offline" in sys.argv:
            write_file(f"{cluster.directory}/gateway-1/guest.xml", definition)
        else:
            run_hook(cluster, 1, [export_name], "start", definition).check_returncode()
            incoming = QemuIo(cluster.get_socket_path(1), export_name)
            incoming.process.kill()
            incoming.process.wait()
        if is_idle:
            run_hook(cluster, 1, [export_name], "release").check_returncode()
        paused_names = cluster.list_names("controller") + cluster.list_names("node") if has_trigger and not is_idle else []
        for name in paused_names:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        result = run_hook(cluster, 1, [export_name], "start")
        print_progress(f"start: exit_status={result.returncode} {result.stderr.strip()}")
        for name in paused_names:
            cluster.processes[name].send_signal(signal.SIGCONT)
        cluster.wait_until_healthy()
        failures = []
        if result.returncode == 0:
            try:
                cluster.open_export(export_name, 1).pwrite(b"c" * 512, 0)
                failures.append("a second guest has booted and written")
            except nbd.Error as error:
                print_progress("second guest:", error)
        if error := source.run_command("write -P 2 1M 64k"):
            failures.append(f"the running guest has lost the volume: {error}")
        return failures


run_scenario(list_failures)
