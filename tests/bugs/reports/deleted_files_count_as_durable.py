"""Checks that a node does not vote with files that were deleted while it ran.

A clean-up job deletes the data directory of node-0. 20 s later, if `maintenance check` approves, node-1 is stopped
and 8 MiB are written. If these are acknowledged, two nodes must have them in files after all nodes were killed.
--control deletes nothing. --all deletes the directories of all nodes and stops none.
"""

from scenario_support import IsolatedCluster, MIB, Workload, nbd, os, run_scenario, shutil, signal, sys, time


def has_payload(cluster, name, payload):
    """Compares 200 bytes of each MiB at two offsets, because log sectors split a payload every 500 bytes."""
    path = f"{cluster.get_data_directory(name)}/store.data"
    if not os.path.exists(path):
        return False
    with open(path, "rb") as file:
        content = file.read()
    return all(
        payload[offset : offset + 200] in content or payload[offset + 200 : offset + 400] in content
        for offset in range(0, len(payload), MIB)
    )


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        workload, node_names = Workload("quickstart", 8 * MIB), cluster.list_names("node")
        deleted_names = [] if is_control else node_names if "--all" in sys.argv else ["node-0"]
        for name in deleted_names:
            shutil.rmtree(cluster.get_data_directory(name))
        time.sleep(20)
        is_approved = cluster.run_qblock("maintenance", "check", "--host", "node-1", check=False).returncode == 0
        summary = f"health={cluster.get_json('status')['health']}, is_fsck_clean={cluster.is_fully_replicated()}, is_approved={is_approved}"
        if not is_approved:
            return True, summary
        if "--all" not in sys.argv:
            cluster.stop_process("node-1", signal.SIGTERM)
        try:
            workload.handle.pwrite(payload := os.urandom(8 * MIB), 0)
        except nbd.Error as error:
            return True, f"{summary}; the write was refused with {error.errno}"
        for name in set(node_names) & set(cluster.processes):
            cluster.stop_process(name)
        holders = [name for name in node_names if has_payload(cluster, name, payload)]
        return len(holders) >= 2, f"{summary}; the acknowledged write is in the files of {holders}"


run_scenario(check_product)
