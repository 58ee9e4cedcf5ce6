#!/usr/bin/python3
"""node-0 is paused and misses writes. Its partners restart, which discards their hints, and node-0 resumes.

Expected: health is `degraded` while copies await repair, with a lag of about 1 s.
With --control, node-0 is restarted instead of resumed. The comparison has a random phase, so there are two rounds.
"""

import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, print_progress, run_scenario, wait_until, write_generation

PARTNERS = ["node-1", "node-2"]


def run_test():
    with LocalCluster("--quota", "128MiB", "--nodes", 3, "--groups", 16) as cluster:
        for generation in range(1, 3):
            cluster.wait_until_healthy(120)
            cluster.send_signal("node-0", signal.SIGSTOP)
            time.sleep(7)
            assert wait_until(lambda: cluster.get_node("node-0")["state"] == "down", 120), "node-0 is not down"
            handle = cluster.open_volume("quickstart")
            write_generation(handle, generation, 16)
            handle.shutdown()
            time.sleep(2)
            cluster.kill_processes(*PARTNERS, signal_number=signal.SIGTERM)
            cluster.start_processes(*PARTNERS)
            time.sleep(3)
            wait_until(lambda: not any(cluster.get_node(name)["may_have_missed_writes"] for name in PARTNERS), 40)
            if IS_CONTROL:
                cluster.kill_processes("node-0")
                cluster.start_processes("node-0")
            else:
                cluster.send_signal("node-0", signal.SIGCONT)
            cluster.wait_until_healthy()
            time.sleep(2.5)
            # In the other order, a repair that ends between the two commands would count as the bug.
            health = cluster.get_status()["health"]
            missing_count = cluster.query_json("fsck")["under_replicated_count"]
            print_progress(f"health={health} missing_count={missing_count}")
            if missing_count and health == "ok":
                return f"health has been ok for 2.5 s, and fsck finds {missing_count} under-replicated blocks"
    return None


run_scenario(run_test)
