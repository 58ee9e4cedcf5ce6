"""B4, C5, V10: after a flatten, a guest's read gets EIO although its gateway reaches every node.

golden@v1 <- update@v2 <- desktop. A guest of `desktop` runs on gateway-1. A partition separates that
gateway and one follower from the other two controllers. The administrator flattens `update` and deletes
`golden`. --control omits the partition. Needs root: it runs in a network namespace of its own, and
selects the two processes by their group ID.
"""

import os
import subprocess
import sys
import time

import nbd
from test_cluster import BLOCK_BYTES, IS_CONTROL, MIB, LocalCluster, read_bytes, run_test, write_bytes

MINORITY_GROUP_ID = 25999
IMAGE_BYTES = 4 * MIB


def start_partition(cluster, follower):
    rules = []
    for name, address in cluster.get_controller_addresses().items():
        host, port = address.split(":")
        operator = "!=" if name == follower else "=="
        rules.append(f"meta skgid {operator} {MINORITY_GROUP_ID} ip daddr {host} tcp dport {port} drop;")
    table = "table ip partition { chain output { type filter hook output priority 0; %s }; }" % " ".join(rules)
    subprocess.run(["nft", "-f", "-"], input=table + "\n", text=True, check=True)


def test_read_after_flatten():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with LocalCluster(gateway_count=2) as cluster:
        leader = cluster.find_leader()
        follower = next(name for name in cluster.get_controller_addresses() if name != leader)
        for name in [follower, "gateway-1"]:
            cluster.kill_process(name)
            cluster.start_process(name, group=MINORITY_GROUP_ID)
        data = os.urandom(IMAGE_BYTES)
        cluster.run_qblock("volume", "create", "golden", "--size", IMAGE_BYTES)
        handle = cluster.connect_export("golden")
        write_bytes(handle, data)
        handle.shutdown()
        cluster.run_qblock("snapshot", "create", "golden@v1")
        cluster.run_qblock("volume", "clone", "golden@v1", "update")
        cluster.run_qblock("snapshot", "create", "update@v2")
        cluster.run_qblock("volume", "clone", "update@v2", "desktop")
        guest = cluster.connect_export("desktop", 1)
        guest.pwrite(data[:BLOCK_BYTES], 0)
        assert read_bytes(guest, IMAGE_BYTES) == data

        if not IS_CONTROL:
            start_partition(cluster, follower)
        cluster.run_qblock("volume", "flatten", "update")
        cluster.run_qblock("volume", "delete", "golden", "--yes", "--force")
        time.sleep(3)
        failures, offsets = [], range(BLOCK_BYTES, IMAGE_BYTES, 8 * BLOCK_BYTES)
        for offset in offsets:
            start_time = time.monotonic()
            try:
                if guest.pread(4096, offset) != data[offset : offset + 4096]:
                    failures.append("wrong data")
            except nbd.Error as error:
                failures.append(f"{error.errno} after {time.monotonic() - start_time:.1f} s")
        with open(f"{cluster.directory}/gateway-1/log") as file:
            print("".join(line for line in file if "NBD request failed" in line), end="")
        return bool(failures), f"{len(failures)} of {len(offsets)} reads failed with all nodes reachable {failures[:1]}"


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_test(test_read_after_flatten)
