#!/usr/bin/python3
"""`group rebuild` changes blocks between two snapshots of a backup chain.

Expected (O12): the dirty bitmap marks every block that differs from the earlier backup, or its request fails.
With --control, the surviving member has missed no write.
"""

import subprocess

from doubtful_blocks import accept_losses
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    HarnessError,
    LocalCluster,
    read_generations,
    run_scenario,
    wait_until,
    write_generation,
)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        if not IS_CONTROL:
            cluster.kill_processes("node-2")
        write_generation(handle, 2, 4)
        cluster.run_command("snapshot", "create", "quickstart@previous")
        restored = read_generations(cluster.open_volume("quickstart@previous"), 4)
        cluster.erase_disks("node-0", "node-1")
        cluster.kill_processes("node-2")
        cluster.start_processes("node-0", "node-1", "node-2")
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 30):
            raise HarnessError("the groups did not lose their majority")
        if not wait_until(lambda: not cluster.run_command("group", "rebuild", "--yes", check=False).returncode, 30, 2):
            raise HarnessError("`group rebuild` fails")
        accept_losses(cluster)
        write_generation(handle, 3, 1)
        cluster.run_command("snapshot", "create", "quickstart@current")
        expected = read_generations(cluster.open_volume("quickstart@current"), 4)
        command = ["nbdinfo", "--map=qemu:dirty-bitmap:previous", cluster.get_uri("quickstart@current")]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            return None
        for line in result.stdout.splitlines():
            offset, length, is_dirty = map(int, line.split()[:3])
            if is_dirty:
                indexes = slice(offset // BLOCK_BYTES, (offset + length) // BLOCK_BYTES)
                restored[indexes] = expected[indexes]
        if block_count := sum(first != second for first, second in zip(restored, expected)):
            return f"{block_count} of 64 blocks of the backup chain differ from the snapshot that it was taken from"
    return None


run_scenario(run_test)
