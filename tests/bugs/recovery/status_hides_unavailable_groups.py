#!/usr/bin/python3
"""Without controllers, one member of every group is stopped and another runs with an empty disk.

Expected (docs/cli.md): health is `unavailable`, because no group has a majority. `degraded` means "All I/O works",
and docs/recover.md forbids emptying a data directory only while health is `unavailable`.
With --control, the controllers keep running.
"""

from local_cluster import (
    BLOCK_BYTES,
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    nbd,
    print_progress,
    run_scenario,
    wait_until,
    write_generation,
)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 4)
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.kill_processes(*CONTROLLERS)
        cluster.kill_processes("node-1")
        cluster.erase_disks("node-0")
        cluster.start_processes("node-0")
        cookie = handle.aio_pread(nbd.Buffer(BLOCK_BYTES), 0)
        is_readable = wait_until(lambda: handle.poll(200) is not None and handle.aio_command_completed(cookie), 12)
        status = cluster.get_status()
        print_progress(f"is_readable={bool(is_readable)} health={status['health']} reasons={status['reasons']}")
        if not is_readable and status["health"] != "unavailable":
            return f"no read completes, but health={status['health']} and unavailable_volumes={status['unavailable_volumes']}"
    return None


run_scenario(run_test)
