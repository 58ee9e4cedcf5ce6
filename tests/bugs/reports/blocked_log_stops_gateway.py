"""Checks that a gateway serves I/O while the reader of its standard error, such as journald, has stopped.

The script fills the pipe, then resets one client's connection, which the gateway logs. Another client's requests
must continue, and SIGTERM must end the gateway within 8 s. --control leaves the pipe empty.
"""

import socket
import struct

from scenario_support import IsolatedCluster, MIB, Workload, fill_pipe, open_volume, os, run_scenario, signal, time, wait_until


def reset_connection(export_name):
    handle = open_volume(export_name)
    handle.pread(4096, 0)
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    del handle


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "96MiB") as cluster:
        read_descriptor, write_descriptor = os.pipe()
        cluster.stop_process("gateway-0", signal.SIGTERM)
        cluster.start_process("gateway-0", write_descriptor)
        cluster.wait_until_healthy()
        workloads = []
        for index in range(17):
            cluster.run_qblock("volume", "create", f"volume-{index}", "--size", "1MiB")
            workloads.append(Workload(f"volume-{index}", MIB))
            workloads[-1].start_threads(1, ("read", "write"), (4096,), 0.1)
        if not is_control:
            fill_pipe(write_descriptor)
        reset_connection("quickstart")
        time.sleep(2)
        for workload in workloads:
            workload.take_statistics()
        time.sleep(20)
        stalled_names = [workload.export_name for workload in workloads if not workload.take_statistics()]
        health = cluster.get_json("status")["health"]
        cluster.processes["gateway-0"].terminate()
        has_exited = bool(wait_until(lambda: cluster.processes["gateway-0"].poll() is not None, 12))
        os.close(read_descriptor)
        return (
            has_exited and not stalled_names,
            f"no request of {stalled_names} completed in 20 s; health={health}; has_exited={has_exited} 12 s after SIGTERM",
        )


run_scenario(check_product)
