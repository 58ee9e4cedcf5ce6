"""No request fails during a rolling upgrade from release 0.3.0, its rollback, and a second upgrade with finalization.

Snapshots, catalog changes, replica set changes and reloads run with each mixture of builds, from both command lines.
--reboots: the processes are killed, and each start of a node counts as a reboot of its machine.
"""

import signal
import subprocess
import sys
import tempfile

from mixed_cluster import BINARY, PREVIOUS_BINARY, MixedCluster, UpgradeError
from separate_processes import MIB, VolumeModel, print_progress, read_export, run_scenario

HAS_REBOOTS = "--reboots" in sys.argv
VOLUME_BYTES = 4 * MIB
FIRST_NAMES = ["controller-0", "node-0", "controller-1", "node-1", "gateway-0"]
LAST_NAMES = ["controller-2", "node-2", "node-3", "gateway-1"]


class Scenario:
    def __init__(self, cluster):
        self.cluster, self.snapshots, self.phase_count = cluster, {}, 0
        cluster.run_qblock("pool", "create", "office")
        cluster.run_qblock("pool", "set", "office", "--trash-retention", "7days")
        cluster.run_qblock("volume", "create", "attached", "--size", VOLUME_BYTES)
        export_name = cluster.get_json("volume", "attach", "attached", "--gateway", "gateway-1")["export_name"]
        self.guests = {
            "bare": cluster.create_volume("bare", VOLUME_BYTES),
            "attached": VolumeModel(cluster, export_name, bytes(VOLUME_BYTES), gateway_index=1),
        }
        for guest in self.guests.values():
            guest.start_workload()

    def replace_builds(self, names, binary):
        for name in names:
            if HAS_REBOOTS and name.startswith("node"):
                # A reboot empties the runtime directory.
                self.cluster.update_settings(name, runtime_directory=tempfile.mkdtemp(dir=self.cluster.directory))
            self.cluster.replace_build(name, binary, signal.SIGKILL if HAS_REBOOTS else signal.SIGTERM)

    def count_groups(self, name):
        nodes = self.cluster.get_json("status").get("nodes", [])
        return next((node["group_count"] for node in nodes if node["name"] == name), None)

    def change_catalog(self, phase):
        """Runs the commands that store further fields at cluster version 5."""
        cluster, name = self.cluster, f"received-{phase}"
        with tempfile.TemporaryFile() as stream:
            send_command = [cluster.binary, "snapshot", "send", f"bare@{phase}", "--cluster", cluster.admin_directory]
            subprocess.run(send_command, stdout=stream, check=True)
            stream.seek(0)
            cluster.run_step("snapshot", "receive", name, "--pool", "office", stdin=stream)
        self.snapshots[f"{name}@{phase}"] = self.snapshots[f"bare@{phase}"]
        # A leader can refuse the mirror commands of another build.
        for verb in ("demote", "promote"):
            print_progress(verb, cluster.run_qblock("mirror", verb, name, check=False).stderr)
        cluster.run_step("volume", "create", phase, "--size", "1M", "--pool", "office")
        cluster.run_step("volume", "attach", phase, "--gateway", "gateway-0")
        cluster.run_step("volume", "transfer", phase, "--to", "gateway-1")
        cluster.run_step("volume", "delete", phase, "--yes", "--force")

    def run_operations(self, phase, binary):
        """Uses the command line of `binary`. Each phase drains another node, which moves all its groups."""
        print_progress(phase)
        cluster, node_name = self.cluster, f"node-{self.phase_count % 4}"
        cluster.binary, self.phase_count = binary, self.phase_count + 1
        cluster.wait_for("the health", cluster.is_healthy)
        cluster.run_step("node", "drain", node_name)
        for name, guest in self.guests.items():
            cluster.run_step("snapshot", "create", f"{name}@loaded")
            with guest.lock:
                cluster.run_step("snapshot", "create", f"{name}@{phase}")
                self.snapshots[f"{name}@{phase}"] = bytes(guest.content)
            cluster.run_step("snapshot", "delete", f"{name}@loaded", "--yes")
        self.change_catalog(phase)
        cluster.run_step("maintenance", "hold", "--host", f"host-{node_name}", "--duration", "1h")
        cluster.run_step("maintenance", "release", "--host", f"host-{node_name}")
        for name in cluster.list_names("gateway"):
            cluster.reload_gateway(name)
        cluster.wait_for(f"the drain of {node_name}", lambda: self.count_groups(node_name) == 0)
        cluster.run_step("node", "cancel-drain", node_name)

    def run_phases(self):
        cluster = self.cluster
        self.replace_builds(FIRST_NAMES, BINARY)
        self.run_operations("mixed", PREVIOUS_BINARY)
        if cluster.run_qblock("upgrade", "finalize", "--yes", binary=BINARY, check=False).returncode == 0:
            raise UpgradeError("finalized beside release 0.3.0")
        self.replace_builds(LAST_NAMES, BINARY)
        self.run_operations("upgraded", BINARY)
        cluster.check_cluster_version(4)

        self.replace_builds(FIRST_NAMES, PREVIOUS_BINARY)
        self.run_operations("partial-rollback", BINARY)
        self.replace_builds(LAST_NAMES, PREVIOUS_BINARY)
        self.run_operations("rollback", PREVIOUS_BINARY)

        self.replace_builds(LAST_NAMES + FIRST_NAMES, BINARY)
        cluster.binary = BINARY
        cluster.repeat_step("upgrade", "finalize", "--yes")
        if cluster.run_qblock("upgrade", "status", binary=PREVIOUS_BINARY, check=False).returncode == 0:
            raise UpgradeError("the leader has served release 0.3.0 after the finalization")
        self.run_operations("finalized", BINARY)
        self.replace_builds(["controller-0", "node-0"], BINARY)
        cluster.check_cluster_version(5)

    def list_failures(self):
        try:
            self.run_phases()
        except UpgradeError as error:
            return [str(error)]
        failures = []
        for guest in self.guests.values():
            guest.stop_workload()
            print_progress(f"request_count={guest.request_count} max_latency_seconds={guest.max_latency_seconds:.1f}")
            failures += guest.list_failures()
        for name, expected in self.snapshots.items():
            if read_export(self.cluster.open_export(name), VOLUME_BYTES) != expected:
                failures.append(f"{name} has wrong data")
        return failures


def list_failures():
    with MixedCluster(node_count=4, quota="256M", gateway_count=2, group_count=16) as cluster:
        cluster.start_all_processes()
        return Scenario(cluster).list_failures()


run_scenario(list_failures)
