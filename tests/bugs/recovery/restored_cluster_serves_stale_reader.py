#!/usr/bin/python3
"""A guest writes after the backup, outlives the restore of the whole cluster, and reconnects by bare name.

Expected (R23): no bare name returns the older content before `volume unlock`. An export and an attachment ID do.
"""

import signal

import nbd
from local_cluster import CONTROLLERS, LocalCluster, parse_generation, read_generations, run_scenario, write_generation

NAMES = [*CONTROLLERS, "node-0", "node-1", "node-2", "gateway-0"]


def try_read_generations(cluster, export_name):
    """Return None if the gateway refuses the export."""
    try:
        handle = cluster.open_volume(export_name)
    except nbd.Error:
        return None
    generations = set(read_generations(handle, 1))
    handle.shutdown()
    return generations


def write_volume_and_snapshot(cluster, generation):
    handle = cluster.open_volume("quickstart")
    write_generation(handle, generation, 1)
    handle.shutdown()
    cluster.run_command("snapshot", "create", "quickstart@nightly")


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        write_volume_and_snapshot(cluster, 1)
        cluster.kill_processes(*NAMES, signal_number=signal.SIGTERM)
        for name in NAMES[:-1]:
            cluster.save_image(name, "image")
        cluster.start_processes(*NAMES)
        cluster.run_command("snapshot", "delete", "quickstart@nightly", "--yes")
        write_volume_and_snapshot(cluster, 2)

        cluster.restore_cluster(NAMES, "image")

        for export_name in ["quickstart", "quickstart@nightly"]:
            if generations := try_read_generations(cluster, export_name):
                return f"the guest that wrote generation 2 reads {generations=} from {export_name}"
        image_path = cluster.directory.parent / "image.raw"
        cluster.run_command("volume", "export", "quickstart", image_path)
        with image_path.open("rb") as image:
            results = [{parse_generation(image.read(16))}]
        export_name = cluster.query_json("volume", "attach", "quickstart", "--gateway", "gateway-0")["export_name"]
        results.append(try_read_generations(cluster, export_name))
        cluster.run_command("volume", "unlock", "quickstart")
        results += [try_read_generations(cluster, name) for name in ["quickstart", "quickstart@nightly"]]
        return None if results == [{1}] * 4 else f"the restored content is not served: {results=}"


run_scenario(run_test)
