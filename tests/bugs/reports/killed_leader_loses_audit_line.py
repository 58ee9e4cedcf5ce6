"""Checks that a command which has succeeded is in the audit trail after its leader is killed.

Full pipes delay the controllers' logs, so that only the next leader can write the line.
--control leaves the pipes empty.
"""

import contextlib

from scenario_support import IsolatedCluster, fill_pipe, os, run_scenario, signal, wait_until


def read_available_bytes(descriptor):
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        return os.read(descriptor, 1 << 20)
    return b""


def check_product(is_control):
    with IsolatedCluster("--nodes", 3, "--quota", "96MiB") as cluster:
        pipes = {name: os.pipe() for name in cluster.list_names("controller")}
        for name, (_, write_descriptor) in pipes.items():
            cluster.stop_process(name, signal.SIGTERM)
            cluster.start_process(name, write_descriptor)
        cluster.wait_until_healthy()
        if not is_control:
            for _, write_descriptor in pipes.values():
                fill_pipe(write_descriptor)
        cluster.run_qblock("volume", "create", "audited", "--size", "1MiB")
        cluster.stop_process(cluster.get_leader())
        logs = bytearray()

        def count_lines():
            for read_descriptor, _ in pipes.values():
                logs.extend(read_available_bytes(read_descriptor))
            return logs.count(b'"action":"volume.create","object":"audited"')

        wait_until(count_lines, 30)
        line_count = count_lines()
        return line_count > 0, f"the controllers have logged the creation with {line_count=}"


run_scenario(check_product)
