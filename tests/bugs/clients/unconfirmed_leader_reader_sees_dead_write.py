"""A reader that reaches the leader of restarted controllers sees a dead gateway's write appear. Requires root.

Two nodes outside the block's replica set are down, so the leader stays unconfirmed.
--control: the controllers do not restart.
"""

import re
import signal
import subprocess
import time

import nbd
from local_cluster import BLOCK_BYTES, IS_CONTROL, LocalCluster, enter_network_namespace, run_test


def restart_controllers(cluster):
    commands = []
    for index in range(3):
        with open(f"/proc/{cluster.get_process_id(f'controller-{index}')}/cmdline") as file:
            commands.append(file.read().split("\0")[:-1])
        cluster.send_signal(f"controller-{index}", signal.SIGKILL)
    time.sleep(0.5)
    for command in commands:
        cluster.clients.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))


def test_reader():
    with LocalCluster(node_count=6, quota="64MiB") as cluster:
        cluster.run_qblock("volume", "create", "reader", "--size", "64M")
        writer = cluster.open_export(0, "reader")
        writer.pwrite(b"\1" * BLOCK_BYTES, 0)
        location = cluster.run_qblock("block", "locate", "reader", "0").stdout
        members = sorted(set(re.findall(r"node-\d", location)))
        assert len(members) == 3, location
        others = [f"node-{index}" for index in range(6) if f"node-{index}" not in members]
        cluster.partition_gateway(1, members[:1])
        reader = cluster.open_export(1, "reader")
        for name in others[:2]:
            cluster.send_signal(name, signal.SIGKILL)
        if not IS_CONTROL:
            restart_controllers(cluster)
        time.sleep(12)
        print(cluster.run_qblock("status").stdout[:900])
        # With credits, the last write sends its accepts without staging.
        for _ in range(40):
            writer.pwrite(b"\1" * BLOCK_BYTES, 0)
        cluster.partition_gateway(0, members[1:])
        writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\2" * BLOCK_BYTES)), 0)
        writer.poll(300)
        cluster.stop_gateway(0, signal.SIGKILL)
        first_value = reader.pread(1, 0)
        time.sleep(8)
        second_value = reader.pread(1, 0)
        if second_value != first_value:
            return True, f"the block changed from {first_value[0]} to {second_value[0]} after its writer had died"
        return False, "both reads agree"


enter_network_namespace()
run_test(test_reader)
