#!/usr/bin/python3
"""A gateway with a connected client is paused during a `controller rebuild`.

Expected (docs/guarantees.md): without --force, a volume that a client has open cannot be reverted, so a stale guest
cannot write over the result. With --control, the controllers restart with their data.
"""

from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    contextlib,
    nbd,
    print_progress,
    read_generations,
    run_scenario,
    signal,
    time,
    write_generation,
)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, 2)
        cluster.run_command("snapshot", "create", "quickstart@first")
        write_generation(handle, 2, 2)
        cluster.send_signal("gateway-0", signal.SIGSTOP)
        if IS_CONTROL:
            cluster.kill_processes(*CONTROLLERS)
            cluster.start_processes(*CONTROLLERS)
        else:
            cluster.restart_controllers_empty()
            cluster.run_command("controller", "rebuild", "--yes")
        revert = cluster.run_command("snapshot", "revert", "quickstart@first", "--yes", check=False)
        print_progress("snapshot revert:", revert.summary)
        cluster.send_signal("gateway-0", signal.SIGCONT)
        time.sleep(3)
        if revert.returncode == 0:
            with contextlib.suppress(nbd.Error):
                write_generation(handle, 3, 1)
            return f"an open volume was reverted without --force; its client now reads generations={set(read_generations(handle, 2))}"
    return None


run_scenario(run_test)
