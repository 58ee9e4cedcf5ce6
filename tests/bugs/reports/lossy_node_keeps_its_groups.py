"""Checks that one node with packet loss stops delaying writes.

LOSS_PERCENT (default 20) of the packets from and to node-1 are dropped. Groups should move off a node that is slow for
60 s, so from 100 s to 130 s no write may take 2 s. --control limits the link to 10 Mbit/s instead.
"""

from scenario_support import IsolatedCluster, MIB, Workload, os, print_progress, run_scenario, time


def check_product(is_control):
    with IsolatedCluster("--nodes", 5, "--quota", "128MiB") as cluster:
        workload = Workload("quickstart", 32 * MIB)
        workload.start_threads(interval_seconds=0.02)
        time.sleep(3)
        print_progress("before the fault:", workload.take_statistics())
        if is_control:
            cluster.limit_bandwidth("node-1", "10mbit")
        else:
            cluster.drop_packets("node-1", f"numgen random mod 100 < {os.environ.get('LOSS_PERCENT', 20)}")
        slow_durations = []
        for duration_seconds in (100, 30):
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                node = cluster.get_node_status("node-1")
                slow_durations.append(node["slow_seconds"] or 0)
                time.sleep(2)
            print_progress(statistics := workload.take_statistics())
        print("slow_seconds:", slow_durations)
        cluster.set_packet_rules([])
        workload.stop_threads()
        write_count, _, max_seconds = statistics.get("write", (0, 30, 30))
        failures = workload.list_failures()
        return max_seconds < 2 and not failures, (
            f"{write_count} writes in the last 30 s, max_seconds={max_seconds}; node-1 has group_count={node['group_count']}, "
            f"and slow_seconds peaked at {max(slow_durations)}; failures={failures}"
        )


run_scenario(check_product)
