#!/usr/bin/python3
"""A follower's disk hangs, and 1 s later the operator checks the stop of the other follower's host.

Expected (O8): the check fails, or the controllers still commit after that stop. With --control, no disk hangs.
"""

import signal
import subprocess
import time

from local_cluster import IS_CONTROL, HarnessError, LocalCluster, print_progress, run_scenario


def check_stop(cluster, name):
    host = next(process["host"] for process in cluster.query_json("credentials", "list") if process["name"] == name)
    result = cluster.run_command("maintenance", "check", "--host", host, check=False)
    print_progress(result.summary)
    if result.returncode:
        if IS_CONTROL:
            raise HarnessError("the check fails without a fault")
        return None
    cluster.kill_processes(name, signal_number=signal.SIGTERM)
    result = cluster.run_command("volume", "create", "new", "--size", "1M", check=False)
    print_progress(result.summary)
    return "the check approved a stop after which the controllers commit nothing" if result.returncode else None


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        cluster.wait_until_healthy()
        hung_name, name = (item["name"] for item in cluster.query_json("controller", "list") if not item["is_leader"])
        if IS_CONTROL:
            return check_stop(cluster, name)
        command = f"strace -f -qq -o /dev/null -p {cluster.get_pid(hung_name)} -e trace=fsync,fdatasync"
        tracer = subprocess.Popen([*command.split(), "-e", "inject=fsync,fdatasync:delay_enter=200s"])
        try:
            time.sleep(1)
            return check_stop(cluster, name)
        finally:
            tracer.kill()


run_scenario(run_test)
