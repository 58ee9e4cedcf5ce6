"""Leaves unacknowledged writes of a killed gateway on one member."""

import json
import signal
import subprocess

import nbd
from local_cluster import BLOCK_BYTES, wait_until


def get_versions(cluster):
    """Returns each node's version of the first block."""
    location = json.loads(cluster.run_qblock("block", "locate", "quickstart", "0", "--json").stdout)
    return {copy["node"]: copy["version"] for copy in location["copies"]}


def count_under_replicated_blocks(cluster):
    return json.loads(cluster.run_qblock("fsck", "--json", check=False).stdout)["under_replicated_count"]


def drop_data_of_closed_sockets():
    """A killed process's sockets have no group ID, so their retransmissions would cross its partition."""
    chain = "type filter hook output priority 0;\n meta skgid >= 0 accept\n meta length > 100 drop"
    subprocess.run(["nft", "-f", "-"], input=f"table inet closed {{\n chain output {{\n {chain}\n }}\n}}\n", text=True, check=True)


def leave_dead_writes(cluster, offsets, before_writes=lambda: None):
    """Overwrites the value 1 with 2 on node-0 only. offsets starts with 0. Returns the new version of that block."""
    writer = cluster.open_export(0, "quickstart")
    for _ in range(10):
        for offset in [*offsets, *offsets]:
            writer.pwrite(b"\1" * BLOCK_BYTES, offset)
        wait_until(lambda: count_under_replicated_blocks(cluster) == 0)
        old_version = get_versions(cluster)["node-0"]
        before_writes()
        cluster.partition_gateway(0, ["node-1", "node-2"])
        for offset in offsets:
            writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"\2" * 4096)), offset)
        writer.poll(300)
        if (version := get_versions(cluster)["node-0"]) != old_version:
            drop_data_of_closed_sockets()
            cluster.stop_gateway(0, signal.SIGKILL)
            return version
        # A patch is staged first unless all three members have confirmed its base.
        cluster.remove_partitions()
        while writer.aio_in_flight():
            writer.poll(-1)
    raise RuntimeError("every write was staged, so node-0 accepted none")
