"""Empty controllers of the new build must not raise the version of a cluster that has not finalized its upgrade.

Trigger: all controllers lose their disks after the upgrade from release 0.3.0.
--restore: the controllers are restored from a backup instead.

Expected: the cluster keeps version 4, and rolls back with its data.
"""

import shutil
import sys

from mixed_cluster import BINARY, PREVIOUS_BINARY, MixedCluster, UpgradeError
from separate_processes import MIB, run_scenario


def list_failures():
    with MixedCluster(quota="64M", group_count=16) as cluster:
        cluster.start_all_processes()
        guest = cluster.create_volume("disk", MIB)
        guest.close_connection()
        try:
            for name in cluster.list_names():
                cluster.replace_build(name, BINARY)
            cluster.binary, backup_path = BINARY, f"{cluster.directory}/backup"
            cluster.wait_for("the health", cluster.is_healthy)
            cluster.run_step("controller", "backup", backup_path)
            for name in cluster.list_names("controller"):
                cluster.stop_process(name)
                shutil.rmtree(f"{cluster.directory}/{name}/data")
            for name in cluster.list_names("controller"):
                cluster.start_process(name)
            command = ["restore", backup_path] if "--restore" in sys.argv else ["rebuild"]
            cluster.repeat_step("controller", *command, "--yes")
            cluster.check_cluster_version(4)
            for name in cluster.list_names():
                cluster.replace_build(name, PREVIOUS_BINARY)
            cluster.wait_for("the health", cluster.is_healthy)
        except UpgradeError as error:
            return [str(error)]
        guest.open_connection()
        return guest.list_failures()


run_scenario(list_failures)
