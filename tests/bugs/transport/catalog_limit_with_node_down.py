"""One node is stopped, and the catalog then grows to 3 MiB, in a burst of snapshots.

Expected (docs/guarantees.md#limits): they are refused only at a sixteenth of a node's quota, which is 8 MiB.
With --control, the node keeps running.
"""

import signal

from isolated_cluster import IsolatedCluster, run_reproduction
from large_catalog import fill_catalog


def check_product(is_control):
    with IsolatedCluster("--nodes", 4, "--quota", "128MiB", "--groups", 16) as cluster:
        if not is_control:
            cluster.stop_process("node-3", signal.SIGTERM)
        try:
            fill_catalog(cluster, 1000, 20)
        except RuntimeError as error:
            if "refused" not in str(error):
                raise
            print(error)
        result = cluster.run_qblock("snapshot", "create", "quickstart@backup", check=False)
        message = " ".join(result.stderr.split())
        assert not result.returncode or "catalog" in message, message
        return not result.returncode, f"`snapshot create` exited with {result.returncode}: {message}"


run_reproduction(check_product)
