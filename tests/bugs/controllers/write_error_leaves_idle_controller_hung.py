"""An idle controller whose writes fail with EIO must log that, and vote again once its disk works."""

from controller_faults import inject_into_system_calls, list_controllers, wait_for_volume_creation
from separate_processes import Cluster, run_scenario, wait_until


def list_failures():
    with Cluster(gateway_count=0) as cluster:
        cluster.start_all_processes()
        name = list_controllers(cluster)[1]["name"]
        process, path = cluster.processes[name], f"{cluster.directory}/{name}/data/raft.redb"
        with inject_into_system_calls(process, "pwrite64", "error=EIO", "-P", path):
            if not wait_until(lambda: "Input/output error" in cluster.read_log(name), 60):
                return [f"{name} has not logged the error: {cluster.get_health()}"]
        # The health stays `ok` for 3 s after a controller's last reply, so only a commit proves its vote.
        other_name = next(info["name"] for info in list_controllers(cluster) if info["name"] != name)
        cluster.stop_process(other_name)
        failures = wait_for_volume_creation(cluster, 60)
        return failures + [f"{name} has exited"] * (process.poll() is not None)


run_scenario(list_failures)
