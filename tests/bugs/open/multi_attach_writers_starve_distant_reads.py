"""Two writers of a multi-attach volume starve a reader whose round trip exceeds the interval between their hand-overs.

gateway-0 and gateway-1 write 4 KiB at depth 1. `snapshot send` reaches the nodes with a round trip of 600 ms, and reads
a snapshot of four blocks, which nobody writes. It must end within 40 s. Requires nftables.

--control has only one writer.
"""

import contextlib
import subprocess
import sys
import threading

import nbd
from delay_proxy import DelayProxy
from guest_requests import open_attachment, write_stripes
from repeated_scenario import run_repeatedly
from separate_processes import MIB, Cluster, print_progress, run_command, wait_until

WRITER_COUNT = 1 if "--control" in sys.argv else 2
DISTANT_GROUP_ID, ROUND_TRIP_SECONDS, TIMEOUT_SECONDS = 4242, 0.6, 40


def delay_distant_processes(cluster):
    proxy, rules = DelayProxy(cluster), ""
    proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
    for name in cluster.list_names("node"):
        port = cluster.settings[name]["listen"].split(":")[1]
        rules += f"meta skgid {DISTANT_GROUP_ID} tcp dport {port} dnat to {proxy.add_listener(name)}\n"
    ruleset = f"table ip delay {{\nchain output {{\ntype nat hook output priority -100;\n{rules}}}\n}}\n"
    run_command("nft", "-f", "-", input=ruleset)


def write_repeatedly(handle, index, write_counts):
    with contextlib.suppress(nbd.Error):
        while True:
            handle.pwrite(b"x" * 4096, index * MIB)
            write_counts[index] += 1


def list_failures():
    with Cluster(quota="64M", gateway_count=2) as cluster:
        delay_distant_processes(cluster)
        cluster.start_all_processes()
        cluster.run_qblock("volume", "create", "shared", "--size", 4 * MIB, "--multi-attach")
        handles = [open_attachment(cluster, "shared", index) for index in range(WRITER_COUNT)]
        for handle in handles:
            write_stripes(handle, range(0, 4 * MIB, MIB))
        cluster.run_qblock("snapshot", "create", "shared@first")
        write_counts = [0] * WRITER_COUNT
        for index, handle in enumerate(handles):
            threading.Thread(target=write_repeatedly, args=(handle, index, write_counts), daemon=True).start()
        wait_until(lambda: min(write_counts) >= 20, 30)
        print_progress(f"{write_counts=}")
        options = {"check": False, "timeout": TIMEOUT_SECONDS, "group": DISTANT_GROUP_ID}
        try:
            result = cluster.run_qblock("snapshot", "send", "shared@first", **options)
        except subprocess.TimeoutExpired:
            return [f"snapshot send did not succeed within {TIMEOUT_SECONDS} s"]
        return [f"snapshot send did not succeed: {result.stderr[-300:]}"] if result.returncode else []


run_repeatedly(list_failures, run_count=12)
