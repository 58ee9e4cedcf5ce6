#!/usr/bin/env python3
"""Promise: no guest overwrites a later writer. A stale guest has no connection when it migrates to gateway-1.

  default      ID. A migration to gateway-2 has completed, and its source still exists. `volume resize --reconnect` follows.
  --operator   ID. That migration used `volume transfer --to`. The source's gateway restarts.
               With --idle, that gateway also restarts before the transfer, so the source has no connection at it.
  --withdrawn  A migration to gateway-2 is withdrawn, but its QEMU remains. That gateway restarts. With --idle, it
               restarts before the withdrawal too.
  --proxy      Instead of the resize or the restart, the proxy of the source's connection is killed. Requires socat.
  --bare       No ID.
  --control    Leaves out the resize or the restart.
"""

import subprocess
import sys
import time

from libvirt_hook import run_hook
from qemu_io import QemuIo
from separate_processes import Cluster, print_progress, run_scenario


def list_failures():
    with Cluster(gateway_count=3) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "disk", "--size", "16M")
        export_name = "disk"
        if "--bare" not in sys.argv:
            export_name = cluster.get_json("volume", "attach", "disk", "--gateway", "gateway-0")["export_name"]

        def run_migration_hooks(index):
            result = run_hook(cluster, index, [export_name])
            return result if result.returncode else run_hook(cluster, index, [export_name], "start", result.stdout)

        source_path = cluster.get_socket_path(0)
        if "--proxy" in sys.argv:
            source_path = f"{cluster.directory}/proxy.sock"
            command = ["socat", "-d", "-d", f"UNIX-LISTEN:{source_path}", cluster.get_socket_path(0)]
            proxy = subprocess.Popen(command, stderr=subprocess.PIPE)
            assert any(b"listening on" in line for line in proxy.stderr)
        source = QemuIo(source_path, export_name, 2)
        source.check_command("write -P 1 0 64k")
        if "--idle" in sys.argv and "--withdrawn" not in sys.argv:
            cluster.restart_process("gateway-0")
            cluster.wait_until_healthy()
        if "--operator" in sys.argv:
            cluster.run_qblock("volume", "transfer", "disk", "--to", "gateway-2")
        else:
            run_migration_hooks(2).check_returncode()
        destination = QemuIo(cluster.get_socket_path(2), export_name, 2)
        destination.check_command("read 0 64k")
        stale_guest, stale_gateway, writer = source, "gateway-0", destination
        if "--withdrawn" in sys.argv:
            if "--idle" in sys.argv:
                cluster.restart_process("gateway-2")
                cluster.wait_until_healthy()
            cluster.run_qblock("volume", "transfer", "disk", "--to", "gateway-0")
            stale_guest, stale_gateway, writer = destination, "gateway-2", source
        writer.check_command("write -P 2 0 64k")
        if "--control" in sys.argv:
            pass
        elif "--proxy" in sys.argv:
            proxy.kill()
        elif "--operator" in sys.argv or "--withdrawn" in sys.argv:
            cluster.restart_process(stale_gateway)
            cluster.wait_until_healthy()
        else:
            cluster.run_qblock("volume", "resize", "disk", "--size", "32M", "--reconnect")
        writer.check_command("write -P 2 0 64k")
        time.sleep(2)

        result = run_migration_hooks(1)
        print_progress(f"hook: exit_status={result.returncode} {result.stderr.strip()}")
        if result.returncode == 0:
            migrated_guest = QemuIo(cluster.get_socket_path(1), export_name, 2)
            stale_guest.close()
            print_progress("stale guest's write:", migrated_guest.run_command("write -P 3 0 64k") or "acknowledged")
        failures = []
        if (actual_byte := cluster.open_export("disk", 1).pread(1, 0)[0]) != 2:
            failures.append(f"the stale guest has overwritten byte 2 with {actual_byte}")
        if error := writer.run_command("write -P 2 1M 64k"):
            failures.append(f"the rightful guest has lost the volume: {error}")
        return failures


run_scenario(list_failures)
