#!/usr/bin/python3
"""All controllers are restored from an image and start 7 s before the nodes.

Expected: the controllers refuse service until a rebuild, or else keep the existing volume, and a new volume reads as
zeros. With --control, the nodes start first.
"""

from local_cluster import (
    CONTROLLERS,
    IS_CONTROL,
    LocalCluster,
    create_block,
    print_progress,
    read_generations,
    run_scenario,
    time,
    write_generation,
)

NODES = [f"node-{index}" for index in range(3)]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.kill_processes(*CONTROLLERS)
        for name in CONTROLLERS:
            cluster.save_image(name, "image")
        cluster.start_processes(*CONTROLLERS)
        cluster.run_command("volume", "create", "first", "--size", "4MiB")
        write_generation(cluster.open_volume("first"), 1, 4)
        time.sleep(2)
        cluster.kill_processes("gateway-0", "monitor-0", *NODES, *CONTROLLERS)
        for name in CONTROLLERS:
            cluster.restore_machine(name, "image")
        for names in [NODES, CONTROLLERS] if IS_CONTROL else [CONTROLLERS, NODES]:
            cluster.start_processes(*names)
            time.sleep(7 if names == CONTROLLERS else 2)
            if names == CONTROLLERS:
                creation = cluster.run_command("volume", "create", "second", "--size", "4MiB", check=False)
                print_progress("volume create:", creation.summary)
        cluster.start_processes("gateway-0")
        print_progress(
            "controller rebuild:", cluster.run_command("controller", "rebuild", "--yes", check=False).summary
        )
        names = [volume["name"] for volume in cluster.query_json("volume", "list")]
        generations = {0}
        if "second" in names:
            handle = cluster.open_volume("second")
            handle.pwrite(create_block(0, 0), 0)
            generations = set(read_generations(handle, 4))
        if "first" not in names or generations != {0}:
            return f"volumes={names}, the new volume reads generations={generations}, health={cluster.get_status()['health']}"
    return None


run_scenario(run_test)
