"""`cluster start-process` must fail for a node that exits because it cannot open its store."""

from pathlib import Path

from test_cluster import TestCluster, run_main, wait_until

ATTEMPT_COUNT = 30


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "1GiB", "--groups", "64") as cluster:
        cluster.stop_processes(["node-0"])
        path = Path(cluster.directory, "node-0", "cluster.toml")
        path.write_text(path.read_text().replace("group_count = 64", "group_count = 256"))
        for _ in range(ATTEMPT_COUNT):
            output = cluster.run_qblock("cluster", "start-process", "node-0", check=False)
            wait_until(lambda: cluster.get_process_id("node-0") is None, 60, "the exit of node-0")
            assert "correct the file" in cluster.read_log("node-0"), "node-0 exited for another reason"
            if "Started" in output:
                return False, "start-process reported success, and the node then exited"
        return True, f"all {ATTEMPT_COUNT} starts were reported as failed"


run_main(run_scenario)
