#!/usr/bin/python3
"""All nodes, controllers and gateways return to one consistent backup, while the monitor keeps running.

Expected (O22): the metrics describe the restored cluster.
"""

import http.client
import re
import signal
import urllib.request

from local_cluster import CONTROLLERS, HarnessError, LocalCluster, run_scenario, wait_until


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        names = [f"node-{index}" for index in range(3)] + CONTROLLERS + ["gateway-0"]
        address = re.search(r'listen = "(.*)"', (cluster.directory / "monitor-0/config.toml").read_text())[1]

        def get_volume_count():
            try:
                metrics = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
            except (OSError, http.client.IncompleteRead):
                # The monitor ends its HTTP connections when it discards its cache.
                return None
            return (match := re.search(r"^qblock_volumes (\d+)", metrics, re.MULTILINE)) and int(match[1])

        cluster.kill_processes(*names, signal_number=signal.SIGTERM)
        for name in names:
            cluster.save_image(name, "image")
        cluster.start_processes(*names)
        cluster.wait_until_healthy()
        for index in range(20):
            cluster.run_command("volume", "create", f"later-{index}", "--size", "8MiB")
        if not wait_until(lambda: get_volume_count() == 21, 60):
            raise HarnessError("the metrics lack the new volumes")
        cluster.kill_processes(*names, signal_number=signal.SIGTERM)
        cluster.restore_cluster(names, "image")
        cluster.wait_until_healthy()
        if not wait_until(lambda: get_volume_count() == 1, 30):
            return f"the metrics have volume_count={get_volume_count()}, but the restored cluster has 1"
        return None


run_scenario(run_test)
