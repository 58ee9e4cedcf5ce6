#!/usr/bin/python3
"""A periodic `controller backup FILE` runs after all controllers have lost their data, before a node has reached them.

Expected: the command fails, or saves the catalog; `volume list` and `fsck` fail or report the existing data.
With --control, the nodes run before the commands.
"""

from local_cluster import IS_CONTROL, LocalCluster, json, print_progress, run_scenario, time, write_generation

NODES = [f"node-{index}" for index in range(3)]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_generation(cluster.open_volume("quickstart"), 1, 4)
        backup_path = cluster.directory / "backup"
        cluster.run_command("controller", "backup", backup_path)
        cluster.kill_processes(*NODES)
        cluster.restart_controllers_empty()
        if IS_CONTROL:
            cluster.start_processes(*NODES)
        time.sleep(3)
        failures = []
        backup = cluster.run_command("controller", "backup", backup_path, check=False)
        print_progress("controller backup:", backup.summary)
        if b"quickstart" not in backup_path.read_bytes():
            failures.append("`controller backup` replaced the backup with an empty state")
        volumes = cluster.run_command("volume", "list", "--json", check=False)
        print_progress("volume list:", volumes.summary)
        if volumes.returncode == 0 and "quickstart" not in volumes.stdout:
            failures.append("`volume list` succeeded without the existing volume")
        fsck = cluster.run_command("fsck", "--json", check=False)
        print_progress("fsck:", fsck.summary)
        if fsck.returncode == 0 and json.loads(fsck.stdout)["block_count"] != 64:
            failures.append("`fsck` exited with 0 while every node was down")
        return "; ".join(failures)


run_scenario(run_test)
