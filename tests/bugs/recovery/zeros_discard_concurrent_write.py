#!/usr/bin/python3
"""A guest overwrites the doubtful blocks of a multi-attach volume while `loss accept --zeros` runs.

Expected (docs/recover.md): the command is refused, or keeps every acknowledged write.
With --control, the volume is not multi-attach.
"""

from doubtful_blocks import rebuild_after_loss_of_two_disks
from local_cluster import (
    BLOCK_BYTES,
    IS_CONTROL,
    LocalCluster,
    create_block,
    print_progress,
    read_generations,
    run_scenario,
    write_generation,
)

MIB_COUNT = 32


def run_test():
    with LocalCluster("--quota", "128MiB", "--nodes", 3, "--groups", 4) as cluster:
        cluster.run_command("volume", "create", "disk", "--size", "8GiB", *([] if IS_CONTROL else ["--multi-attach"]))
        handle = cluster.open_volume("disk")
        write_generation(handle, 1, MIB_COUNT)
        rebuild_after_loss_of_two_disks(cluster)

        handle.pwrite(create_block(0, 2), 0)
        command = cluster.spawn_command("loss", "accept", "disk", "--zeros", "--yes")
        written_count = 1
        while written_count < MIB_COUNT * 16:
            handle.pwrite(create_block(written_count, 2), written_count * BLOCK_BYTES)
            written_count += 1
        print_progress(command.communicate()[0])

        if lost_count := read_generations(handle, MIB_COUNT).count(0):
            return f"{lost_count} of {written_count} acknowledged blocks read as zeros"
    return None


run_scenario(run_test)
