"""C14, B4: a copy of a running node's machine passes the duplicate probe, and retires the running node.

node-2 is down under a maintenance hold. A copy of node-0's directories starts on another machine with the
configuration of docs/install.md: `advertise = "$(hostname):PORT"`. The copy has Debian's default hosts file, which
maps its own host name to 127.0.1.1, so the probe reaches the copy itself.
--late-network gives the copy the common hosts file instead, and drops its packets for the first 3 s.
--control omits both triggers.
"""

import subprocess
import sys
import time

import nbd

from installed_cluster import IS_CONTROL, MIB, NODE_PORT, InstalledCluster, run_test, wait_until

IS_NETWORK_LATE = "--late-network" in sys.argv
COPY_GROUP_ID = 54321


def test_cloned_node():
    with InstalledCluster() as cluster:
        cluster.install()
        cluster.run_qblock("volume", "create", "disk", "--size", "8MiB")
        volume, expected = cluster.open_volume("disk"), b"\x07" * (8 * MIB)
        volume.pwrite(expected, 0)
        cluster.stop_process("node-0")
        subprocess.run(["cp", "-a", cluster.get_path("node-0"), cluster.get_path("copy")], check=True)
        cluster.start_process("node-0")
        time.sleep(3)
        cluster.wait_until_healthy()
        cluster.run_qblock("maintenance", "hold", "--host", "store-2")
        cluster.stop_process("node-2")
        assert volume.pread(8 * MIB, 0) == expected, "the read before the trigger returned other data"

        hosts_path = cluster.get_path("copy.hosts")
        addresses = cluster.addresses | ({} if IS_CONTROL or IS_NETWORK_LATE else {"store-0": "127.0.1.1"})
        with open(hosts_path, "w") as file:
            file.writelines(f"{address} {name}\n" for name, address in addresses.items())
        if IS_NETWORK_LATE and not IS_CONTROL:
            chain = f"chain output {{ type filter hook output priority 0; meta skgid {COPY_GROUP_ID} drop; }}"
            subprocess.run(["nft", "-f", "-"], input=f"table inet copy {{\n{chain}\n}}\n", text=True, check=True)
        # 127.0.1.1 stands for the copy's wildcard address: no other process connects to it.
        cluster.start_process(
            "copy",
            *["node", "run", "--data", cluster.get_path("copy", "data"), "--quota", cluster.quota],
            *["--listen", f"127.0.1.1:{NODE_PORT}", "--advertise", f"store-0:{NODE_PORT}", "--host", "store-0"],
            prefix=["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts_path],
            group=COPY_GROUP_ID,
        )
        time.sleep(3)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        wait_until(lambda: cluster.processes["copy"].poll() is not None, 15)
        time.sleep(7)
        print("copy: exit status", cluster.processes["copy"].poll(), cluster.read_log("copy").strip().splitlines()[-1:])
        print("node-0: retirements", cluster.read_log("node-0").count("rolled back"))
        print("health:", cluster.get_status().get("health"))
        try:
            is_intact = volume.pread(8 * MIB, 0) == expected
        except nbd.Error as error:
            return False, f"node-0 and node-1 run with intact disks, but the read failed: {error.string}"
        if "rolled back" in cluster.read_log("node-0"):
            return False, "the running node-0 lost its incarnation to its copy"
        return is_intact, "node-0 was not affected" if is_intact else "the read returned other data"


run_test(test_cloned_node)
