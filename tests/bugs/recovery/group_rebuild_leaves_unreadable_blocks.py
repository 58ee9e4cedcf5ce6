#!/usr/bin/python3
"""Two members lose their disks while the third has the records of missed writes, but not yet their payloads.

One of the two returns with an old disk that holds an intact earlier version of every block.
Expected (docs/recover.md): after `group rebuild --yes` and `loss accept`, each block has the latest readable version on
any remaining disk. With --control, the third member finishes its repair first.
"""

from doubtful_blocks import accept_losses
from local_cluster import (
    HarnessError,
    IS_CONTROL,
    LocalCluster,
    nbd,
    print_progress,
    read_generations,
    run_scenario,
    signal,
    time,
    wait_until,
    write_generation,
)

MIB_COUNT = 96


def has_latest_record(cluster, name):
    location = cluster.query_json("block", "locate", "quickstart", MIB_COUNT * 16 - 1)
    return (
        any(copy["node"] == name and copy["version"] == location["version"] for copy in location["copies"])
        or all(copy["node"] != name for copy in location["copies"])
        and name not in location["unreachable_nodes"]
    )


def run_test():
    with LocalCluster("--quota", "256MiB", "--nodes", 3, "--groups", 16) as cluster:
        handle = cluster.open_volume("quickstart")
        write_generation(handle, 1, MIB_COUNT)
        wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 30)
        cluster.kill_processes("node-0", signal_number=signal.SIGTERM)
        cluster.save_image("node-0", "image")
        cluster.start_processes("node-0")
        time.sleep(2)

        cluster.kill_processes("node-2")
        write_generation(handle, 2, MIB_COUNT)
        time.sleep(2)
        starter = cluster.spawn_command("cluster", "start-process", "node-2")
        wait_until(lambda: has_latest_record(cluster, "node-2"), 20, 0.001)
        if IS_CONTROL:
            wait_until(lambda: cluster.query_json("fsck")["under_replicated_count"] == 0, 60)
        cluster.kill_processes("node-0", "node-1")
        starter.communicate()
        cluster.restore_image("node-0", "image")
        cluster.erase_disks("node-1")
        cluster.start_processes("node-0", "node-1")
        if not wait_until(lambda: len(cluster.query_json("group", "rebuild")["groups"]) == 16, 20):
            raise HarnessError("the groups did not lose their majority")
        print_progress("group rebuild:", cluster.run_command("group", "rebuild", "--yes").summary)
        accept_losses(cluster)
        wait_until(lambda: cluster.get_status()["health"] == "ok", 15)
        print_progress("status:", cluster.get_status()["reasons"])
        report = cluster.query_json("fsck")
        print_progress("fsck:", report)
        try:
            print_progress("generations:", set(read_generations(handle, MIB_COUNT)))
        except nbd.Error as error:
            print_progress((cluster.directory / "gateway-0" / "log").read_text().splitlines()[-1])
            return f"after a successful rebuild a read fails with {error.errno}; below_quorum_count={report['below_quorum_count']} of {report['block_count']}"
    return None


run_scenario(run_test)
