"""A name from a list that was saved with a byte order mark creates a volume whose name only looks right.

The command must refuse that name, or create the volume without the mark.
"""

from separate_processes import MIB, Cluster, run_scenario, wait_until

NAME = "\ufeffdisk"


def list_failures():
    with Cluster(quota="32M", gateway_count=0) as cluster:
        cluster.start_all_processes()

        def create_volume():
            cluster.run_qblock("volume", "create", NAME, "--size", MIB, check=False)
            return [volume["name"] for volume in cluster.get_json("volume", "list")]

        names = wait_until(create_volume, 45) or []
        return [f"the name has a byte order mark: {names}"] if NAME in names else []


run_scenario(list_failures)
