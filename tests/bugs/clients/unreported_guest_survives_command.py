#!/usr/bin/env python3
"""A guest connects while its gateway is cut off from the controllers. A command runs, the partition ends, the gateway restarts.

Default: an unforced rename, and a new volume of the old name. --delete, --revert: the forced commands, which the refusal of the unforced ones suggests.
The guest must not write to the other or reverted content. --control: the guest connects before the partition. Requires root.
"""

import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_network_namespace, run_test, SHORT_RECONNECT_SECONDS

enter_network_namespace()


def write_volume(cluster, pattern):
    writer = cluster.start_qemu(1, "disk")
    writer.check_command(f"write -P {pattern} 0 64k")
    writer.process.communicate(b"quit\n")


def test_guest():
    with LocalCluster() as cluster:
        cluster.run_qblock("volume", "create", "disk", "--size", "64MiB")
        write_volume(cluster, 0xBB)
        cluster.run_qblock("snapshot", "create", "disk@base")
        write_volume(cluster, 1)
        cluster.restart_gateway(1)
        time.sleep(2)
        guest = cluster.start_qemu(0, "disk") if IS_CONTROL else None
        cluster.partition_gateway(0, [f"controller-{index}" for index in range(3)])
        guest = guest or cluster.start_qemu(0, "disk", SHORT_RECONNECT_SECONDS)
        guest.check_command("read -P 1 0 64k")
        if "--revert" in sys.argv:
            cluster.run_qblock("snapshot", "revert", "disk@base", "--force", "--yes")
        else:
            command = ["delete", "disk", "--force", "--yes"] if "--delete" in sys.argv else ["rename", "disk", "archive", "--force"]
            result = cluster.run_qblock("volume", *command, check=False)
            if result.returncode == 1 and command[0] == "rename":
                return False, f"the rename was refused: {result.stderr.strip()}"
            assert result.returncode == 0, result.stderr
            cluster.run_qblock("volume", "create", "disk", "--size", "64MiB")
            write_volume(cluster, 0xBB)
        cluster.remove_partitions()
        time.sleep(12)
        description = cluster.describe_volume("disk")
        cluster.restart_gateway(0)
        error = guest.run_command("write -P 0xaa 0 64k")
        content = cluster.open_export(1, "disk").pread(1, 0)
        return content != b"\xbb", f"old guest's write error={error!r}, content={content.hex()} (expected bb); before the restart: {description}"


run_test(test_guest)
