#!/usr/bin/python3
"""One controller is restored from an image that was taken before a `controller rebuild`.

Expected (docs/guarantees.md): a minority of controllers with a rolled-back disk catches up and votes again.
With --control, the image is taken after the rebuild.
"""

from local_cluster import IS_CONTROL, LocalCluster, run_scenario, signal, time, wait_until

NAME = "controller-1"


def save_image(cluster):
    cluster.kill_processes(NAME, signal_number=signal.SIGTERM)
    cluster.save_image(NAME, "image")
    cluster.start_processes(NAME)
    cluster.run_command("volume", "create", "later", "--size", "1MiB")
    time.sleep(2)


def is_voting(cluster):
    controllers = cluster.query_json("controller", "list")
    return any(item["name"] == NAME and item["is_voter"] and item["is_reachable"] for item in controllers)


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        time.sleep(2)
        if not IS_CONTROL:
            save_image(cluster)
        cluster.restart_controllers_empty()
        cluster.run_command("controller", "rebuild", "--yes")
        if IS_CONTROL:
            save_image(cluster)
        cluster.restore_image(NAME, "image")
        cluster.start_processes(NAME)
        time.sleep(6)
        if not wait_until(lambda: is_voting(cluster), 40, 1):
            return (
                f"{NAME} does not vote after 46 s: " + (cluster.directory / NAME / "log").read_text().splitlines()[-1]
            )
    return None


run_scenario(run_test)
