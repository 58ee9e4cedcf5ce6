"""A controller whose filesystem was full must vote again once space is freed.

A paused follower extends the first probe round of a restarted controller to 2 s, during which its Raft handlers wait.
Its first transaction fails with ENOSPC after 1.5 s. All faults then end, and the health must become `ok`.
"""

import signal
import subprocess

from controller_faults import inject_into_system_calls, list_controllers
from separate_processes import Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(gateway_count=0) as cluster:
        cluster.start_all_processes()
        name, _, paused_name = (info["name"] for info in list_controllers(cluster))
        cluster.processes[paused_name].send_signal(signal.SIGSTOP)
        cluster.stop_process(name, signal.SIGKILL)
        with open(f"{cluster.directory}/{name}.log", "a") as log:
            command = [cluster.binary, "controller", "run", "--config", f"{cluster.directory}/{name}/config.toml"]
            command = ["sh", "-c", 'read line; exec "$@"', "sh", *command]
            process = cluster.processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log)
        # `when=1` counts per thread: the first open fails, the second succeeds, and the first transaction fails.
        with inject_into_system_calls(process, "fdatasync", "error=ENOSPC:delay_enter=1500000:when=1"):
            process.stdin.close()
            has_failed = wait_until(lambda: cluster.read_log(name).count("cannot use the database") >= 2, 60)
            assert has_failed, "no transaction failed"
        cluster.processes[paused_name].send_signal(signal.SIGCONT)
        if wait_until(cluster.is_healthy, 60):
            return []
        return [f"60 s after the faults ended: {cluster.get_health()}; {cluster.read_log(name).splitlines()[-1]}"]


run_scenario(list_failures)
