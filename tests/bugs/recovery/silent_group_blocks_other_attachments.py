#!/usr/bin/python3
"""All controllers restart, without a reboot, while two members of one group are down. A guest then writes to a group that has a majority.

Expected (C6): the write succeeds. With --control, the controllers keep running. With --reboot, their machines reboot.
"""

import subprocess
import sys

from local_cluster import CONTROLLERS, IS_CONTROL, HarnessError, LocalCluster, run_scenario, wait_until


def list_members(cluster, mib_index):
    summary = cluster.run_command("block", "locate", "quickstart", mib_index * 16).summary
    return {f"node-{index}" for index in range(6) if f"node-{index}" in summary}


def is_confirmation_awaited(cluster):
    return any("two members of every group" in reason for reason in cluster.get_status()["reasons"])


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 6, "--groups", 16) as cluster:
        replica_sets = [list_members(cluster, index) for index in range(32)]
        silent_names = sorted(replica_sets[0])[:2]
        mib_indexes = [index for index, members in enumerate(replica_sets) if len(members - set(silent_names)) >= 2]
        if not mib_indexes:
            raise HarnessError(f"no group keeps a majority: {replica_sets=}")
        cluster.kill_processes(*silent_names)
        if not IS_CONTROL:
            stop_controllers = cluster.reboot_machines if "--reboot" in sys.argv else cluster.kill_processes
            stop_controllers(*CONTROLLERS)
            cluster.start_processes(*CONTROLLERS)
        command = ["qemu-io", "-f", "raw", "-c", f"write {mib_indexes[0]}M 64k", cluster.get_uri("quickstart")]
        with subprocess.Popen(command) as writer:
            wait_until(lambda: writer.poll() is not None or is_confirmation_awaited(cluster), 90)
            wait_until(lambda: writer.poll() is not None, 10)
            exit_code = writer.poll()
            writer.kill()
        if exit_code == 0:
            return None
        return f"the write to an available group has {exit_code=}; is_awaited={is_confirmation_awaited(cluster)}"


run_scenario(run_test)
