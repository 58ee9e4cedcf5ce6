#!/usr/bin/env python3
"""A Rust client is killed with an unread reply from the leader, so its kernel resets the connection.

Expected (N10): its volume can be deleted. --control: the client has read every reply.
"""

import signal
import time

from local_cluster import IS_CONTROL, ClientShell, LocalCluster, run_test


def test_killed_client():
    with LocalCluster(gateway_count=1, quota="64MiB") as cluster:
        client = ClientShell(cluster)
        client.check_command("open volume client quickstart")
        if not IS_CONTROL:
            client.process.send_signal(signal.SIGSTOP)
            # The leader answers a poll within 1 s.
            time.sleep(2)
        client.process.kill()
        client.process.wait()
        deletion = cluster.run_qblock("volume", "delete", "quickstart", "--yes", check=False)
        if deletion.returncode:
            cluster.run_qblock("volume", "unlock", "quickstart")
            cluster.run_qblock("volume", "delete", "quickstart", "--yes")
        return deletion.returncode != 0, f"the deletion before the unlock: {deletion.stderr.strip() or 'applied'}"


run_test(test_killed_client)
