#!/usr/bin/python3
"""All controllers and ONE node lose their disks, and that node starts before the other nodes.

Expected (docs/recover.md): every group still has two intact members, so reads work and
`controller rebuild --yes` succeeds. With --control, the empty node starts after the others.
"""

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    print_progress,
    read_generations,
    run_scenario,
    time,
    wait_until,
    write_generation,
)

MIB_COUNT = 16


def run_test():
    with LocalCluster("--quota", "64MiB", "--groups", 64) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, MIB_COUNT)
        cluster.wait_until_healthy()
        node_ids = {node["name"]: node["node_id"] for node in cluster.get_status()["nodes"]}
        first_node = min(node_ids, key=node_ids.get)
        replica_sets = (
            cluster.query_json("block", "locate", "quickstart", index * 16)["replica_set"] for index in range(MIB_COUNT)
        )
        empty_node = max(next(names for names in replica_sets if first_node in names), key=node_ids.get)
        intact_nodes = [name for name in node_ids if name != empty_node]
        print_progress(f"node_ids={node_ids} empty_node={empty_node}")

        cluster.kill_processes("gateway-0", "monitor-0", *node_ids)
        cluster.erase_disks(empty_node)
        cluster.restart_controllers_empty()
        for names in [intact_nodes, [empty_node]] if IS_CONTROL else [[empty_node], intact_nodes]:
            cluster.start_processes(*names)
            time.sleep(2)
        cluster.start_processes("gateway-0")
        for name in intact_nodes:
            for line in (cluster.directory / name / "log").read_text().splitlines():
                if "rolled back" in line:
                    print_progress(f"intact {name}: {line}")
        status = cluster.get_status()
        print_progress(f"status: health={status['health']} unavailable_volumes={status['unavailable_volumes']}")

        for _ in range(3):
            rebuild = cluster.run_command("controller", "rebuild", "--yes", check=False)
            print_progress("controller rebuild:", rebuild.summary)
            if rebuild.returncode == 0:
                break
            time.sleep(2)
        else:
            return f"one node lost its disk, but `controller rebuild` fails: {rebuild.summary}"
        if not wait_until(lambda: cluster.get_status()["health"] == "ok", 40):
            return f"the cluster does not recover after the rebuild: {cluster.get_status()['reasons']}"
        if set(read_generations(cluster.open_volume("quickstart"), MIB_COUNT)) != {1}:
            return "a read returned wrong data after the rebuild"
    return None


run_scenario(run_test)
