#!/usr/bin/python3
"""The whole cluster returns to an image without `cluster restore`, and a volume is created and written. The
controllers are then lost, and restored from a `controller backup` that was saved before the return to the image.

Expected (O16, B1): `restore` takes only what is newer in the backup, so the volume keeps its data.
With --control, `controller rebuild` runs instead. With --higher-revision, the backup's revision exceeds the nodes'.
"""

import signal
import sys
import time

import nbd
from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    write_generation,
)

NODES = ["node-0", "node-1", "node-2"]


def raise_revision(cluster):
    for index in range(20):
        cluster.run_command("volume", "set", "quickstart", "--max-iops", 1000 + index)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("gateway-0", "monitor-0", signal_number=signal.SIGTERM)
        cluster.kill_processes(*NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
        for name in NODES + CONTROLLERS:
            cluster.save_image(name, "image")
        cluster.start_processes(*CONTROLLERS, *NODES)
        cluster.run_command("volume", "create", "temporary", "--size", "8M")
        cluster.run_command("volume", "delete", "temporary", "--yes", "--force")
        if "--higher-revision" in sys.argv:
            raise_revision(cluster)
        path = cluster.directory.parent / "backup"
        cluster.run_command("controller", "backup", path)

        cluster.kill_processes(*NODES, *CONTROLLERS, signal_number=signal.SIGTERM)
        for name in NODES + CONTROLLERS:
            cluster.restore_machine(name, "image")
        cluster.start_processes(*CONTROLLERS, *NODES, "gateway-0")
        if "--higher-revision" not in sys.argv:
            raise_revision(cluster)
        cluster.run_command("volume", "create", "project", "--size", "8M")
        write_generation(cluster.open_volume("project"), 1, 8)

        cluster.restart_controllers_empty()
        arguments = ["rebuild"] if IS_CONTROL else ["restore", path]
        result = cluster.run_command("controller", *arguments, "--yes", check=False)
        print_progress(result.summary)
        if result.returncode:
            cluster.run_command("controller", "rebuild", "--yes")
        time.sleep(4)
        required_bytes = [node["required_bytes"] for node in cluster.get_status()["nodes"]]
        try:
            generations = set(read_generations(cluster.open_volume("project"), 8))
        except nbd.Error as error:
            return f"a volume that nobody deleted is gone: required_bytes={required_bytes}; {error}"
        return None if generations == {1} else f"generations={generations}"


run_scenario(run_test)
