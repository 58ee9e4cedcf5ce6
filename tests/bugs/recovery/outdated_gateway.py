"""The read through a gateway that has missed the removal of two nodes."""

import contextlib

import nbd
from local_cluster import LocalCluster, read_generations


def check_outdated_gateway(cluster: LocalCluster, stopped_names: list[str]) -> str | None:
    """Describe the failure if gateway-1 reads anything but generation 2.

    It may fail or wait while the processes `stopped_names` are down. It must answer once they run again, which shows
    that nothing else has kept it from answering.
    """
    generations = set()
    with contextlib.suppress(nbd.Error):
        if reader := cluster.try_open_volume("quickstart", 1, timeout_seconds=60):
            for mib_count in range(1, 5):
                generations.update(read_generations(reader, mib_count))
    if generations <= {2}:
        cluster.start_processes(*stopped_names)
        if not (reader := cluster.try_open_volume("quickstart", 1, timeout_seconds=60)):
            return "gateway-1 does not answer although the controllers and all current nodes run"
        generations.update(read_generations(reader, 4))
    return None if generations == {2} else f"gateway-1 reads {generations=} after gateway-0 has read generation 2"
