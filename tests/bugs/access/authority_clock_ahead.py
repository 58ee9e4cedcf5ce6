"""The authority boots with a clock that is 30 days ahead while renewals are due. Its clock is then corrected.

Expected: no process replaces a valid certificate by one that is not yet valid, or each renews again after the
correction. `--control` keeps the authority's clock correct. Requires libfaketime.
"""

import sys
import time

from separate_processes import MIB, Cluster, get_clock_environment, print_progress, run_command, run_scenario, wait_until


def list_failures():
    failures = []
    with Cluster(has_authority=True, issue_environment=get_clock_environment("-170d")) as cluster:
        cluster.start_all_processes()
        model = cluster.create_volume("guest", 16 * MIB)
        cluster.start_process("authority", env=get_clock_environment("+0d" if "--control" in sys.argv else "+30d"))
        time.sleep(3)
        # These certificates have passed half of their lifetime. A process checks for renewal at its start, and then hourly.
        for name in cluster.list_names("node"):
            cluster.issue_credentials(name, "340days", get_clock_environment("-175d"))
            cluster.restart_process(name)
            if not wait_until(lambda: "renew" in cluster.read_log(name), 10):
                raise RuntimeError(f"{name} did not try to renew its certificate")
            wait_until(cluster.is_healthy, 5)
        for name in cluster.list_names("node"):
            dates = run_command(
                "openssl", "x509", "-noout", "-dates", "-in", f"{cluster.directory}/{name}/identity.pem"
            )
            print_progress(name, dates.stdout.split("\n")[0])
        cluster.restart_process("authority")
        print_progress("the authority's clock is correct; restarting the nodes")
        for name in cluster.list_names("node"):
            cluster.restart_process(name)
        time.sleep(6)
        if not wait_until(cluster.is_healthy, 20):
            failures.append(f"with all clocks correct, the health is {cluster.get_health()}")
            print_progress("node-0 log:", cluster.read_log("node-0").splitlines()[-1][:300])
            token_path, node_directory = f"{cluster.directory}/node.token", f"{cluster.directory}/node-0"
            cluster.run_qblock("credentials", "create-token", "node", "--output", token_path)
            enroll = cluster.run_qblock(
                "credentials", "enroll", "node-0", "--token", token_path, "--output", node_directory, check=False
            )
            renew = run_command(cluster.binary, "credentials", "renew", "--cluster", node_directory, check=False)
            print_progress(f"enroll: {enroll.returncode}; renew: {renew.returncode} {renew.stderr.strip()[:300]}")
            if renew.returncode and enroll.returncode == 0:
                failures.append("`credentials enroll` succeeds, but keeps the certificate that is not yet valid")
            for name in cluster.list_names("node"):
                cluster.issue_credentials(name, "1year")
            print_progress("healthy after `credentials issue`:", bool(wait_until(cluster.is_healthy, 40)))
        return failures + model.list_failures()


run_scenario(list_failures)
