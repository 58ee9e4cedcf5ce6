#!/usr/bin/python3
"""A `controller rebuild` waits for a hung node. The operator suspends it (Ctrl-Z), stops the node and repeats the
command, which succeeds. The first command then continues.

Expected (docs/recover.md: "safe to repeat"): the first command changes nothing, or a further rebuild repairs what it
changed. Afterwards volumes accept writes and a drain ends. With --control, the first command is killed instead.
"""

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    nbd,
    print_progress,
    read_generations,
    run_scenario,
    signal,
    time,
    wait_until,
    write_generation,
)


def run_test():
    with LocalCluster("--quota", "64MiB", "--groups", 64) as cluster:
        cluster.run_command("volume", "create", "idle", "--size", "4MiB")
        busy_handle, idle_handle = cluster.open_volume("quickstart"), cluster.open_volume("idle")
        write_generation(busy_handle, 1, 16)
        write_generation(idle_handle, 1, 4)
        cluster.restart_controllers_empty()
        time.sleep(7)

        cluster.send_signal("node-5", signal.SIGSTOP)
        first_rebuild = cluster.spawn_command("controller", "rebuild", "--yes")
        try:
            time.sleep(1.5)
            first_rebuild.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
            cluster.kill_processes("node-5")
            print_progress(
                "second rebuild:", cluster.run_command("controller", "rebuild", "--yes", check=False).summary
            )
            time.sleep(2)
            first_rebuild.send_signal(signal.SIGCONT)
            print_progress("first rebuild:", first_rebuild.communicate(timeout=120)[0].strip())
        finally:
            first_rebuild.kill()
        cluster.start_processes("node-5")
        time.sleep(3)
        print_progress("third rebuild:", cluster.run_command("controller", "rebuild", "--yes", check=False).summary)

        failures = []
        read_generations(idle_handle, 4)
        error_names = []
        for _ in range(5):
            try:
                write_generation(idle_handle, 2, 1)
            except nbd.Error as error:
                error_names.append(error.errno)
                time.sleep(1)
        if len(error_names) > 1:
            print_progress((cluster.directory / "gateway-0" / "log").read_text().splitlines()[-1])
            failures.append(f"writes fail with {error_names}")
        cluster.run_command("node", "drain", "node-0")
        if not wait_until(lambda: cluster.get_node("node-0")["state"] == "drained", 30, 1):
            failures.append(f"no group can move: {cluster.get_node('node-0')['wait_reasons']}")
        return failures and f"health={cluster.get_status()['health']}, but " + "; ".join(failures)


run_scenario(run_test)
