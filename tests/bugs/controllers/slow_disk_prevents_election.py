"""Two of three controllers must elect a leader although each sync of one takes 600 ms."""

from controller_faults import inject_into_system_calls, list_controllers, wait_for_volume_creation
from separate_processes import Cluster, run_scenario


def list_failures():
    with Cluster(gateway_count=0) as cluster:
        cluster.start_all_processes()
        leader_name, slow_name, _ = (info["name"] for info in list_controllers(cluster))
        with inject_into_system_calls(cluster.processes[slow_name], "fdatasync", "delay_exit=600000"):
            cluster.stop_process(leader_name)
            return wait_for_volume_creation(cluster, 90)


run_scenario(list_failures)
