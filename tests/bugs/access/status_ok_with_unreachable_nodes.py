"""O19, O22, O23: health must not be `ok` while no client can connect to two of three nodes.

Two nodes restart with a mistyped `advertise` host. --control restarts them with the correct one.
"""

import subprocess
import time
import urllib.request

from installed_cluster import IS_CONTROL, MIB, MONITOR_PORT, InstalledCluster, run_test, wait_until


def fetch_metrics():
    lines = urllib.request.urlopen(f"http://127.0.0.1:{MONITOR_PORT}/metrics").read().decode().splitlines()
    return [
        line for line in lines if line.startswith(('qblock_health{health="ok"', "qblock_node_up", "qblock_volume_excl"))
    ]


def test_health():
    with InstalledCluster() as cluster:
        cluster.install()
        cluster.run_qblock("volume", "create", "disk", "--size", "6MiB")
        cluster.open_volume("disk").pwrite(b"\x07" * (6 * MIB), 0)
        cluster.stop_process("hv-0")
        for index in range(2):
            cluster.stop_process(f"node-{index}")
            cluster.start_node(f"node-{index}", f"store-{index}", f"store-{index}" if IS_CONTROL else f"store-1{index}")
            time.sleep(4)
        cluster.issue_credentials("monitor", "monitor-0")
        cluster.start_process("monitor-0", "monitor", "run", "--listen", f"127.0.0.1:{MONITOR_PORT}")
        cluster.start_gateway("hv-0")
        command = [
            "qemu-io",
            "-r",
            "-f",
            "raw",
            "-c",
            "read -P 7 0 1M",
            f"nbd+unix:///disk?socket={cluster.get_path('hv-0.sock')}",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=100)
        if result.returncode == 0:
            return True, "the read succeeded"
        assert "Input/output error" in result.stdout, f"qemu-io failed before its read: {result.stderr}"
        fetch_metrics()
        is_reported = wait_until(lambda: cluster.get_status().get("health") != "ok", 8)
        print(*fetch_metrics(), sep="\n")
        return bool(is_reported), f"{result.stdout.strip()}; health is {cluster.get_status().get('health')}"


run_test(test_health)
