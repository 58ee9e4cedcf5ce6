"""A gateway's certificate expires while its connections stay open, and the operator restarts the nodes in turn.

Expected: `status` names the expired certificate, and no restart that `maintenance check` approves causes an I/O
error.
"""

import time

from separate_processes import MIB, Cluster, print_progress, run_scenario, wait_until

LIFETIME_SECONDS = 20


def list_failures():
    failures = []
    with Cluster(lifetimes={"gateway-0": f"{LIFETIME_SECONDS}s"}) as cluster:
        expiry_time = time.monotonic() + LIFETIME_SECONDS
        cluster.start_all_processes()
        model = cluster.create_volume("guest", 16 * MIB)
        model.start_workload()
        time.sleep(expiry_time + 20 - time.monotonic())
        status = cluster.run_qblock("status").stdout
        print_progress("20 s after the expiry:", cluster.get_health())
        if "expire" not in status:
            failures.append(f"20 s after the expiry, status does not name it: {cluster.get_health()}")
        for name in cluster.list_names("node"):
            check = cluster.run_qblock("maintenance", "check", "--host", f"host-{name}", check=False)
            print_progress(
                f"maintenance check for {name}:", check.returncode, (check.stdout + check.stderr).strip()[:400]
            )
            if check.returncode:
                break
            cluster.restart_process(name)
            wait_until(cluster.is_healthy, 15)
        print_progress("after the restarts:", cluster.get_health())
        model.stop_workload()
        cluster.issue_credentials("gateway-0", "1year")
        print_progress("healthy after a new certificate:", bool(wait_until(cluster.is_healthy, 30)))
        return failures + model.list_failures()


run_scenario(list_failures)
