"""A running process must renew a certificate whose lifetime is far below that of its previous one.

The node's first certificate has a lifetime of 100 h, so it is checked once an hour. The authority issues some of 20 s.
"""

import subprocess

from separate_processes import Cluster, get_clock_environment, run_scenario, wait_until

PREVIOUS_LIFETIME_SECONDS = 100 * 3600


def list_failures():
    with Cluster(has_authority=True) as cluster:
        cluster.start_all_processes()
        command = [cluster.binary, "authority", "run", "--cluster", cluster.admin_directory, "--lifetime", "20s"]
        cluster.processes["authority"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        connection = ["socat", "/dev/null", f"TCP:{cluster.ip_address}:{cluster.authority_port},retry=600,interval=0.1"]
        subprocess.run(connection, check=True, capture_output=True)
        environment = get_clock_environment(f"-{PREVIOUS_LIFETIME_SECONDS // 2 + 1}")
        cluster.issue_credentials("node-0", f"{PREVIOUS_LIFETIME_SECONDS}s", environment)
        cluster.restart_process("node-0")

        def count_renewals():
            return cluster.read_log("node-0").count("renewed the certificate")

        assert wait_until(count_renewals, 60), "node-0 did not renew its first certificate"
        return [] if wait_until(lambda: count_renewals() > 1, 60) else ["node-0 did not renew its second certificate"]


run_scenario(list_failures)
