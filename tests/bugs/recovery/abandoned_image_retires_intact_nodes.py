#!/usr/bin/python3
"""The whole cluster returns to a backup, as docs/recover.md describes, and is used again. Later, one member's disk
is restored from its most recent image, which is from the abandoned period.

Expected (R23): the volume keeps its content.
With --control, that node returns to the first backup, which also has the earlier history.
"""

import signal
import time
from collections import Counter

from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    write_generation,
)

NAMES = [f"node-{index}" for index in range(3)] + CONTROLLERS + ["gateway-0"]


def write_volume(cluster, generation):
    handle = cluster.open_volume("quickstart")
    write_generation(handle, generation, 8)
    handle.shutdown()
    time.sleep(1)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes("monitor-0", *NAMES, signal_number=signal.SIGTERM)
        for name in NAMES:
            cluster.save_image(name, "first")
        cluster.start_processes(*NAMES)
        for _ in range(3):
            write_volume(cluster, 1)
        cluster.kill_processes(*NAMES, signal_number=signal.SIGTERM)
        cluster.save_image("node-1", "second")
        cluster.restore_cluster(NAMES, "first")
        cluster.run_command("volume", "unlock", "--all")
        write_volume(cluster, 2)
        # Ordinary use takes the revision beyond that of the abandoned period.
        for index in range(40):
            cluster.run_command("volume", "create", f"later-{index}", "--size", "8MiB")
        cluster.restore_image("node-1", "first" if IS_CONTROL else "second")
        cluster.start_processes("node-1")
        time.sleep(6)
        if not (group_count := len(cluster.query_json("group", "rebuild")["groups"])):
            generations = Counter(read_generations(cluster.open_volume("quickstart"), 8))
            return None if set(generations) == {2} else f"{generations=}"
        names = [name for name in NAMES[:3] if "was rolled back" in (cluster.directory / name / "log").read_text()]
        print_progress(cluster.get_status()["reasons"])
        cluster.run_command("group", "rebuild", "--yes")
        generations = Counter(read_generations(cluster.open_volume("quickstart"), 8))
        return f"{names} retire and {group_count} groups lose their majority; after `group rebuild`, {generations[1]} of 128 blocks have abandoned content"


run_scenario(run_test)
