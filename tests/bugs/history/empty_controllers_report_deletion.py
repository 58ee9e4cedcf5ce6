#!/usr/bin/python3
"""N5, N8: a client's first write reaches controllers that have started with empty disks, before any node does.

The write must wait for the rebuild, since its volume is intact. Requires CLIENT_SHELL.
"""

import os
import select
import shutil
import subprocess

from exports import open_export
from isolated_cluster import IsolatedCluster, run_reproduction


def check_product(_):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB", "--groups", 8) as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "16MiB")
        command = [os.environ["CLIENT_SHELL"], cluster.directory]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as shell:
            print("open disk 1 disk", file=shell.stdin, flush=True)
            assert shell.stdout.readline().startswith("ok")
            controllers = cluster.list_names("controller")
            cluster.set_link_rules([(node, name) for node in cluster.list_names("node") for name in controllers])
            for name in controllers:
                cluster.stop_process(name)
                shutil.rmtree(f"{cluster.directory}/{name}/data")
            for name in controllers:
                cluster.start_process(name)
            print("await write disk 0 512 2", file=shell.stdin, flush=True)
            select.select([shell.stdout], [], [], 6)
            cluster.set_link_rules([])
            select.select([shell.stdout], [], [], 3)
            cluster.run_qblock("controller", "rebuild", "--yes")
            reply = shell.stdout.readline().strip()
            shell.kill()
        return reply.startswith("ok") and open_export("disk").pread(512, 0) == b"\2" * 512, f"the write's {reply=}"


run_reproduction(check_product)
