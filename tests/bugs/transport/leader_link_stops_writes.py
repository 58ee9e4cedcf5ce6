"""One link fails, from a gateway to the controllers' leader, and a snapshot is taken.

Expected: every write succeeds, the gateway opens another volume, and `status` lists it as running.
Requires root and nft.
"""

import nbd
from separate_processes import MIB, Cluster, enter_namespaces, run_command, run_scenario, wait_until

# Lets nftables select the packets of the gateway alone.
GATEWAY_GROUP_ID = 40000


def list_failures():
    enter_namespaces("--net")
    with Cluster() as cluster:
        cluster.start_process("gateway-0", group=GATEWAY_GROUP_ID)
        cluster.start_all_processes()
        model = cluster.create_volume("guest", 16 * MIB)
        leader_name = next(it["name"] for it in cluster.get_json("status")["controllers"] if it["is_leader"])
        port = cluster.settings[leader_name]["listen"].rsplit(":", 1)[1]
        rule = f"meta skgid {GATEWAY_GROUP_ID} tcp dport {port} drop"
        rules = f"table inet faults {{\nchain output {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
        run_command("nft", "-f", "-", input=rules)

        cluster.run_qblock("snapshot", "create", "guest@first")
        for index in range(2):
            try:
                model.write_range(0, bytes([index + 1]) * MIB)
            except nbd.Error as error:
                return [f"write {index} after the snapshot got {error.errno}"]

        failures = model.list_failures() + cluster.create_volume("other", MIB).list_failures()
        if not wait_until(lambda: cluster.get_json("status")["gateways"] == ["gateway-0"], 30):
            failures.append(f"the gateway is not listed as running: {cluster.get_health()}")
        return failures


run_scenario(list_failures)
