"""A controller must vote again without an operator after a fault of its data directory.

Default: its database was copied without the preallocated space, and its filesystem is full until 8 s after a failed write.
--running: the filesystem of the running controller refuses its writes for 8 s, as a full copy-on-write one does.
--unreadable: every read of its database fails. With --all, that holds for all three for 8 s, and none may discard it.
--unwritable: every write fails for 15 s from its start, and it must keep the database.
"""

import os
import subprocess
import sys
import time

from installed_cluster import InstalledCluster, run_test, wait_until

NAME = "controller-0"


def create_injection_prefix(cluster, name, system_call, error):
    path = cluster.get_path(name, "data", "raft.redb")
    injection = f"inject={system_call}:error={error}"
    return ["strace", "-qq", "-f", "-o", os.devnull, "-P", path, "-e", f"trace={system_call}", "-e", injection]


def start_tracer(cluster, name, system_call, error):
    process_id = cluster.processes[name].pid
    tracer = subprocess.Popen([*create_injection_prefix(cluster, name, system_call, error), "-p", str(process_id)])
    assert wait_until(lambda: "TracerPid:\t0" not in open(f"/proc/{process_id}/status").read(), 30, 0.02)
    return tracer


def restart_with_errors(cluster, name, system_call="pread64"):
    cluster.stop_process(name)
    cluster.start_process(name, prefix=["sh", "-c", 'read line; exec "$@"', "sh"], stdin=subprocess.PIPE)
    tracer = start_tracer(cluster, name, system_call, "EIO")
    cluster.processes[name].stdin.close()
    return tracer


def start_on_full_filesystem(cluster):
    cluster.stop_process(NAME)
    data, copy = cluster.get_path(NAME, "data"), cluster.get_path("copy")
    os.rename(data, copy)
    os.mkdir(data)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", data], check=True)
    cluster.mount_points.append(data)
    subprocess.run(["cp", "-a", "--sparse=always", f"{copy}/.", data], check=True)
    subprocess.run(["cp", "--sparse=never", "/dev/zero", f"{data}/other"], stderr=subprocess.DEVNULL)
    cluster.start_process(NAME)
    for index in range(500):
        if "space" in cluster.read_log(NAME):
            break
        cluster.run_qblock("volume", "create", str(index).ljust(128, "x"), "--size", "1MiB")
    else:
        raise AssertionError("the controller needed no space")
    time.sleep(8)
    os.remove(f"{data}/other")


def inject_fault(cluster):
    tracers = []
    if "--all" in sys.argv:
        names = [f"controller-{index}" for index in range(3)]
        for name in names:
            cluster.processes[name].terminate()
        tracers = [restart_with_errors(cluster, name) for name in names]
        assert wait_until(lambda: all("Input/output error" in cluster.read_log(name) for name in names), 60)
        time.sleep(8)
    elif "--unreadable" in sys.argv:
        tracers = [restart_with_errors(cluster, NAME)]
        path = cluster.get_path(NAME, "data", "raft.redb.discarded")
        assert wait_until(lambda: os.path.exists(path) or cluster.processes[NAME].poll(), 60, 0.02)
        # A call that strace leaves during its injection returns ENOSYS, so it must detach between two attempts.
        wait_until(lambda: "retrying" in cluster.read_log(NAME).partition("discarding the database")[2], 10, 0.02)
    elif "--unwritable" in sys.argv:
        tracers = [restart_with_errors(cluster, NAME, "pwrite64")]
        assert wait_until(lambda: "Input/output error" in cluster.read_log(NAME), 60)
        time.sleep(15)
    elif "--running" in sys.argv:
        tracers = [start_tracer(cluster, NAME, "pwrite64", "ENOSPC")]
        cluster.run_qblock("volume", "create", "second", "--size", "1MiB")
        time.sleep(8)
        assert "space" in cluster.read_log(NAME), "no write failed"
    else:
        start_on_full_filesystem(cluster)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()


def test_disk_fault():
    with InstalledCluster() as cluster:
        cluster.install(gateway_names=())
        cluster.run_qblock("volume", "create", "first", "--size", "1MiB")
        inject_fault(cluster)
        if cluster.processes[NAME].poll() is not None:
            return False, f"{NAME} exited: {cluster.read_log(NAME).splitlines()[-1]}"
        is_discarded = os.path.exists(cluster.get_path(NAME, "data", "raft.redb.discarded"))
        if is_discarded != (sys.argv[1:] == ["--unreadable"]):
            return False, f"{is_discarded=}"

        def is_stop_approved():
            return cluster.run_qblock("maintenance", "check", "--host", "ctl-1", check=False).returncode == 0

        if not wait_until(is_stop_approved, 60):
            return False, f"{NAME} does not vote: {cluster.get_status().get('reasons')}"
        cluster.stop_process("controller-1")
        cluster.run_qblock("volume", "rename", "first", "third")
        return True, f"{NAME} votes again"


run_test(test_disk_fault)
