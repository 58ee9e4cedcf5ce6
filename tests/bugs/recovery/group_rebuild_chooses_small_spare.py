"""Two nodes are lost for good. The cluster has one small spare node and three large ones, all empty.

Expected: `group rebuild --yes` and `loss accept` make every block readable. With --control, all spare nodes are large.
"""

from doubtful_blocks import accept_losses
from local_cluster import IS_CONTROL, LocalCluster, read_generations, run_scenario, wait_until, write_generation

LOST_NODES = ["node-0", "node-1"]
MIB_COUNT = 200


def run_test():
    with LocalCluster("--quota", "320MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, MIB_COUNT)
        assert wait_until(lambda: not cluster.query_json("fsck")["under_replicated_count"], 60)
        cluster.erase_disks(*LOST_NODES)
        cluster.run_command("node", "remove", *LOST_NODES, "--force")
        for quota in ["320MiB" if IS_CONTROL else "64MiB", "320MiB", "320MiB", "320MiB"]:
            cluster.run_command("cluster", "add-node", "--quota", quota)
        assert wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 60)

        result = cluster.run_command("group", "rebuild", "--yes", check=False)
        if result.returncode:
            return f"the rebuild failed: {result.summary}"
        accept_losses(cluster)
        generations = set(read_generations(cluster.open_volume("quickstart"), MIB_COUNT))
        return None if generations == {1} else f"{generations=}"


run_scenario(run_test)
