"""A gateway restarts while reads of its `witness-table` give EIO. Expected: it serves volumes."""

import os
import signal
import subprocess

import nbd
from disk_faults import create_strace_command
from exports import open_export
from isolated_cluster import IsolatedCluster, run_reproduction


def check_product(_):
    with IsolatedCluster("--nodes", 3, "--quota", "64MiB") as cluster:
        cluster.stop_process("node-1", signal.SIGTERM)
        open_export("quickstart").pwrite(b"a" * 4096, 0)
        cluster.stop_process("gateway-0", signal.SIGTERM)
        directory = f"{cluster.directory}/gateway-0"
        # With -D, the child process is the gateway itself.
        command = [*create_strace_command("read", "error=EIO"), "-D", "-qq", "-P", f"{directory}/witness-table"]
        command += [os.environ["QBLOCK"], "gateway", "run", "--config", f"{directory}/config.toml"]
        gateway = cluster.processes["gateway-0"] = subprocess.Popen(command)
        try:
            return open_export("quickstart").pread(4096, 0) == b"a" * 4096, "the gateway serves the volume"
        except nbd.Error as error:
            return False, f"exit_code={gateway.poll()}: {error}"


run_reproduction(check_product)
