"""A volume that is restored from the trash must get scheduled snapshots, although the leader has refused its purge.

The scheduler's clock is two hours ahead, and the trash keeps volumes for an hour.
"""

import subprocess

from separate_processes import Cluster, get_clock_environment, read_file, run_scenario, wait_until


def list_failures():
    with Cluster(3, "64M", group_count=16) as cluster:
        cluster.start_all_processes()
        cluster.run_qblock("pool", "create", "show")
        cluster.run_qblock("pool", "set", "show", "--trash-retention", "1h")
        cluster.run_qblock("schedule", "create", "often", "--pool", "show", "--every", "10s", "--keep", 9)
        cluster.run_qblock("volume", "create", "disk", "--size", "1M", "--pool", "show")
        assert wait_until(lambda: not cluster.run_qblock("volume", "delete", "disk", "--yes", check=False).returncode, 60)
        command = [cluster.binary, "scheduler", "run", "--cluster", cluster.admin_directory]
        log_path = f"{cluster.directory}/scheduler.log"
        with open(log_path, "w") as log:
            cluster.processes["scheduler"] = subprocess.Popen(command, env=get_clock_environment("+2h"), stderr=log)
        assert wait_until(lambda: b"remaining_seconds" in read_file(log_path), 60), read_file(log_path)

        cluster.run_qblock("trash", "restore", "disk")

        has_snapshot = wait_until(lambda: cluster.get_json("volume", "info", "disk")["snapshots"], 90)
        return [] if has_snapshot else ["the restored volume has no snapshot after 90 s"]


run_scenario(list_failures)
