#!/usr/bin/python3
"""One rack with the controllers and three nodes loses its disks, and starts before the other racks.

The cluster began with three nodes (`initial_node_count`) and has grown to six. The rack holds at most one member of
each group, so every block still has two intact copies.
Expected (docs/recover.md): `controller rebuild --yes` restores every volume. With --control, the other racks start first.
"""

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    MIB,
    nbd,
    print_progress,
    read_generations,
    run_scenario,
    time,
    wait_until,
    write_generation,
)

MIB_COUNT = 32
INTACT_NODES = ["node-0", "node-1", "node-2"]
EMPTY_NODES = ["node-3", "node-4", "node-5"]


def start_and_rebuild(cluster, *node_lists):
    cluster.kill_processes("gateway-0", *INTACT_NODES)
    cluster.erase_disks(*EMPTY_NODES)
    cluster.restart_controllers_empty()
    for names in node_lists:
        for name in names:
            cluster.run_command("cluster", "start-process", name, check=False)
        time.sleep(2)
    print_progress("status:", cluster.run_command("status", check=False).summary[:330])
    rebuild = cluster.run_command("controller", "rebuild", "--yes", check=False)
    print_progress("controller rebuild:", rebuild.summary)
    time.sleep(4)
    # The systemd units restart a process after every failure.
    for name in [*INTACT_NODES, *EMPTY_NODES, "gateway-0"]:
        if not cluster.get_pid(name):
            cluster.run_command("cluster", "start-process", name, check=False)
    time.sleep(3)
    for name in INTACT_NODES:
        if not cluster.get_pid(name):
            print_progress(
                f"intact {name} exited:", (cluster.directory / name / "log").read_text().splitlines()[-1][:200]
            )
    print_progress("fsck:", cluster.run_command("fsck", check=False).summary)
    return rebuild


def check_volume(cluster):
    """Return None if `quickstart` has its data, and otherwise the failure."""
    try:
        handle = cluster.open_volume("quickstart")
        cookie = handle.aio_pread(nbd.Buffer(MIB_COUNT * MIB), 0)
        if not wait_until(lambda: handle.poll(200) is not None and handle.aio_command_completed(cookie), 20, 0):
            return "a read does not complete in 20 s"
        generations = read_generations(handle, MIB_COUNT)
    except nbd.Error as error:
        return str(error)
    wrong_count = sum(generation != 1 for generation in generations)
    return f"{wrong_count} of {len(generations)} blocks read as zeros" if wrong_count else None


def run_test():
    with LocalCluster("--quota", "128MiB", "--nodes", 3, "--groups", 64) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, MIB_COUNT)
        for _ in EMPTY_NODES:
            cluster.run_command("cluster", "add-node", "--rack", "rack-3")
        cluster.wait_until_healthy()
        cluster.kill_processes("monitor-0")

        node_lists = [INTACT_NODES, EMPTY_NODES] if IS_CONTROL else [EMPTY_NODES, INTACT_NODES]
        rebuild = start_and_rebuild(cluster, *node_lists)
        failure = check_volume(cluster)
        if not failure:
            return None
        health = cluster.get_status()["health"]
        print_progress("repeating the procedure, with the intact nodes first")
        start_and_rebuild(cluster, INTACT_NODES, EMPTY_NODES)
        return f"rebuild: {rebuild.summary.split(' as revision')[0]}; health={health}; {failure}; after a second rebuild: {check_volume(cluster) or 'intact'}"


run_scenario(run_test)
