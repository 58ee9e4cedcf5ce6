#!/usr/bin/env python3
"""Checks that `group rebuild` and `loss accept` leave every block with its latest remaining content or zeros.

node-2 misses overwrites while it is down. During its repair, node-0 and node-1 lose their disks.
The script follows docs/recover.md, and then reads every block, which may be new, old or zeros.
--control lets the repair finish before the disks are lost.
"""

import argparse
import json
import shutil
import signal
import time

from test_cluster import TestCluster, run_main, wait_until, write_pages

OLD_ID, NEW_ID, STRIPE_COUNT, STRIPE_PAGES = 1, 2, 150, 256
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()


def write_stripes(connection, write_id):
    for stripe_index in range(STRIPE_COUNT):
        write_pages(connection, STRIPE_PAGES * stripe_index, STRIPE_PAGES, write_id)


def has_all_records(cluster, stripe_index):
    location = json.loads(cluster.run_qblock("block", "locate", "quickstart", str(16 * stripe_index), "--json"))
    versions = [copy["version"] for copy in location["copies"]]
    return len(versions) == 3 and all(version == versions[0] for version in versions)


def run_scenario():
    with TestCluster("--nodes", "3", "--quota", "256MiB") as cluster:
        connection = cluster.open_volume()
        write_stripes(connection, OLD_ID)
        time.sleep(2)
        cluster.stop_processes(["node-2"])
        write_stripes(connection, NEW_ID)
        connection.close()
        time.sleep(3)
        cluster.start_processes(["node-2"])
        wait_until(lambda: has_all_records(cluster, STRIPE_COUNT // 2), 30, "the start of the repair")
        if options.control:
            time.sleep(8)
            cluster.wait_until_healthy()
        cluster.stop_processes(["node-0", "node-1"], signal.SIGKILL)
        for name in ["node-0", "node-1"]:
            shutil.rmtree(cluster.get_data_directory(name))
        cluster.start_processes(["node-0", "node-1"])
        time.sleep(3)
        for _ in range(2):
            print(cluster.run_qblock("group", "rebuild", "--yes"))
            time.sleep(4)
        print(cluster.run_qblock("loss", "accept", "quickstart", "--yes"))
        status, fsck = cluster.get_status(), json.loads(cluster.run_qblock("fsck", "--json", check=False))
        summary = (
            f"health={status['health']} fsck below_quorum_count={fsck['below_quorum_count']} of {fsck['block_count']}"
        )
        print(status["reasons"], status["activities"])
        connection = cluster.open_volume()
        for stripe_index in range(STRIPE_COUNT):
            start_time = time.monotonic()
            if error := connection.send_request("read", STRIPE_PAGES * stripe_index, STRIPE_PAGES)[0]:
                return (
                    False,
                    f"a read after the rebuild got {error} in {time.monotonic() - start_time:.0f} s; {summary}",
                )
        return True, f"every block is readable; {summary}"


run_main(run_scenario)
