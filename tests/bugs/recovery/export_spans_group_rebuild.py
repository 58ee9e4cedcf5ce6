#!/usr/bin/python3
"""An export to a slow pipe is running while two disks are lost and `group rebuild` returns blocks to an earlier version.

Expected (O14): the export shows one instant, or fails. With --control, the surviving member has missed no write.
"""

import signal
import subprocess
from collections import Counter

from doubtful_blocks import accept_losses
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    MIB,
    HarnessError,
    LocalCluster,
    parse_generation,
    print_progress,
    run_scenario,
    wait_until,
    write_generation,
)


def run_test():
    with LocalCluster("--quota", "256MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.run_command("volume", "create", "disk", "--size", "64M")
        handle = cluster.open_volume("disk")
        write_generation(handle, 1, 64)
        wait_until(lambda: not cluster.query_json("fsck")["under_replicated_count"], 10)
        if not IS_CONTROL:
            cluster.kill_processes("node-2", signal_number=signal.SIGTERM)
        # In descending order, so that at no instant generation 2 precedes generation 1.
        for mib_index in reversed(range(64)):
            write_generation(handle, 2, 1, mib_index)
        wait_until(lambda: not IS_CONTROL or not cluster.query_json("fsck")["under_replicated_count"], 10)
        export = subprocess.Popen(cluster.format_command("volume", "export", "disk", "-"), stdout=subprocess.PIPE)
        try:
            image = export.stdout.read(MIB)
            cluster.erase_disks("node-0", "node-1")
            cluster.kill_processes("node-2")
            cluster.start_processes("node-0", "node-1", "node-2")
            if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
                raise HarnessError("the groups did not lose their majority")
            if not wait_until(lambda: not cluster.run_command("group", "rebuild", "--yes", check=False).returncode, 30):
                raise HarnessError("`group rebuild` fails")
            accept_losses(cluster)
            image += export.stdout.read()
            exit_code = export.wait()
        finally:
            export.kill()
        offsets = range(0, len(image), BLOCK_BYTES)
        counts = dict(Counter(parse_generation(image[offset : offset + 16]) for offset in offsets))
        print_progress(f"exit_code={exit_code} generations={counts}")
        if exit_code == 0 and len(counts) > 1:
            return f"the export succeeded with a state that the volume never had: generations={counts}"
    return None


run_scenario(run_test)
