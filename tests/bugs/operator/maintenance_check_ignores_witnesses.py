"""`maintenance check` must refuse a stop after which two votes could get no certificate.

By default, the credentials directory of node-1 is read-only, so it cannot write
its `witness` file. With --unreachable, the fourth host accepts no connection, and still becomes every node's witness.
With --partitioned, it refuses only the nodes and the gateway.
"""

import sys

from separate_processes import MIB, Cluster, enter_namespaces, run_command, run_scenario, wait_until

DATA_GROUP_ID = 52002
OUTPUT_HOOK = "type filter hook output priority 0"


def start_with_read_only_directory(cluster):
    cluster.update_settings("node-1", data=f"{cluster.directory}/data-1")
    cluster.start_all_processes()
    cluster.stop_process("node-1")
    directory = f"{cluster.directory}/node-1"
    run_command("mount", "--bind", directory, directory)
    cluster.mount_points.append(directory)
    run_command("mount", "-o", "remount,bind,ro", directory)
    cluster.start_process("node-1")

    def has_failed():
        return any(it["has_witness_file_failed"] and it["state"] == "up" for it in cluster.get_json("node", "list"))

    assert wait_until(has_failed, 120), cluster.get_json("node", "list")
    return "cannot write its witness file"


def start_with_unreachable_witness(cluster):
    cluster.start_all_processes()
    cluster.add_node("node-3", "64M")
    cluster.update_settings("node-3", advertise=f"{cluster.ip_address}:{cluster.allocate_port()}")
    return start_witness(cluster)


def start_witness(cluster):
    cluster.start_process("node-3")

    def is_witness():
        nodes = cluster.get_json("node", "list")
        return sum("node-3" in node["witnesses"] for node in nodes) == 3

    assert wait_until(is_witness, 120), cluster.get_json("node", "list")
    return "does not answer"


def start_with_partitioned_witness(cluster):
    for name in cluster.list_names():
        cluster.start_process(name, group=None if name.startswith("controller") else DATA_GROUP_ID)
    cluster.wait_until_healthy()
    cluster.create_volume("disk", MIB)
    cluster.add_node("node-3", "64M")
    port = cluster.settings["node-3"]["listen"].split(":")[1]
    rule = f"meta skgid {DATA_GROUP_ID} tcp dport {port} reject with tcp reset"
    run_command("nft", "-f", "-", input=f"table inet faults {{\nchain output {{\n{OUTPUT_HOOK}\n{rule}\n}}\n}}\n")
    return start_witness(cluster)


def list_failures():
    starts = {"--unreachable": start_with_unreachable_witness, "--partitioned": start_with_partitioned_witness}
    start = starts.get(sys.argv[-1], start_with_read_only_directory)
    with Cluster(3 if sys.argv[-1] in starts else 4, "64M", group_count=16) as cluster:
        expected_text, results = start(cluster), []

        def is_decided():
            results.append(cluster.run_qblock("maintenance", "check", "--host", "host-node-0", check=False))
            return results[-1].returncode == 0 or expected_text in results[-1].stderr

        # Another condition can fail first, while the nodes start.
        assert wait_until(is_decided, 120), results[-1].stderr
        return [f"the check printed {results[-1].stdout.strip()!r}"] if results[-1].returncode == 0 else []


enter_namespaces("--net")
run_scenario(list_failures)
