"""Two nodes return with empty disks that are too small for their groups, and two large nodes are added.

Expected (docs/recover.md): `group rebuild --yes` and `loss accept` make every block readable.
--control keeps the quotas.
"""

from doubtful_blocks import accept_losses
from local_cluster import IS_CONTROL, LocalCluster, read_generations, run_scenario, wait_until, write_generation

LOST_NODES = ["node-0", "node-1"]
MIB_COUNT = 100


def run_test():
    with LocalCluster("--quota", "256MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, MIB_COUNT)
        assert wait_until(lambda: not cluster.query_json("fsck")["under_replicated_count"], 60)
        cluster.erase_disks(*LOST_NODES)
        for name in LOST_NODES:
            # No group can store the change.
            result = cluster.run_command("node", "set-quota", name, "256MiB" if IS_CONTROL else "64MiB", check=False)
            assert "the change has taken effect" in result.summary, result.summary
        cluster.start_processes(*LOST_NODES)
        for _ in LOST_NODES:
            cluster.run_command("cluster", "add-node", "--quota", "256MiB")
        assert wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 60)

        for _ in range(3):
            result = cluster.run_command("group", "rebuild", "--yes", check=False)
            if not result.returncode:
                accept_losses(cluster)
                generations = set(read_generations(cluster.open_volume("quickstart"), MIB_COUNT))
                return None if generations == {1} else f"{generations=}"
        return f"the third rebuild failed: {result.summary}"


run_scenario(run_test)
