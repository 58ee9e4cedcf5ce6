"""A cluster whose processes each run QBLOCK or QBLOCK_0_3_0, the executable of release 0.3.0."""

import os
import signal

from separate_processes import Cluster, wait_until

PREVIOUS_BINARY, BINARY = os.environ["QBLOCK_0_3_0"], os.environ["QBLOCK"]
TIMEOUT_SECONDS = 150


class UpgradeError(Exception):
    """A documented step of the upgrade or rollback has failed."""


class MixedCluster(Cluster):
    """Starts on release 0.3.0. Each process runs a symbolic link, which an installation replaces."""

    def __init__(self, **options):
        super().__init__(binary=PREVIOUS_BINARY, **options)
        for name in self.list_names():
            self.install_build(name, PREVIOUS_BINARY)

    def install_build(self, name, binary):
        path = f"{self.directory}/{name}/qblock"
        os.symlink(binary, f"{path}.new")
        os.replace(f"{path}.new", path)

    def start_process(self, name, **options):
        super().start_process(name, binary=f"{self.directory}/{name}/qblock", **options)

    def wait_for(self, description, condition):
        """Raises UpgradeError if a process exits or `condition` stays false."""

        def is_done():
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise UpgradeError(f"{name} has exited: {self.read_log(name)[-400:]}")
            return condition()

        if not wait_until(is_done, TIMEOUT_SECONDS):
            raise UpgradeError(f"timeout of {description}: health={self.get_health()}")

    def run_step(self, *arguments, **options):
        result = self.run_qblock(*arguments, check=False, **options)
        if result.returncode:
            raise UpgradeError(f"{arguments} failed: {result.stderr[-400:]}")
        return result.stdout

    def repeat_step(self, *arguments):
        """For the commands that docs/operate.md runs in a loop."""
        self.wait_for(arguments, lambda: self.run_qblock(*arguments, check=False).returncode == 0)

    def replace_build(self, name, binary, signal_number=signal.SIGTERM):
        """Performs step 2 of docs/operate.md#upgrade for one process."""
        self.install_build(name, binary)
        if name.startswith("gateway"):
            self.reload_gateway(name)
            return
        self.repeat_step("maintenance", "check", "--host", self.settings[name]["host"])
        self.stop_process(name, signal_number)
        self.start_process(name)
        self.wait_for(f"the start of {name}", lambda: self.has_reported_build(name, binary))

    def has_reported_build(self, name, binary):
        processes = self.get_json("upgrade", "status").get("processes", [])
        versions = [process["version"] for process in processes if process["name"] == name and process["version"]]
        return [version == "0.3.0-dev" for version in versions] == [binary == PREVIOUS_BINARY]

    def reload_gateway(self, name):
        """Repeats a reload that the gateway has cancelled because of an election or a slow machine."""

        def has_reloaded():
            start_index = len(self.read_log(name))

            def list_outcomes():
                lines = self.read_log(name)[start_index:].splitlines()
                return [line for line in lines if "serving NBD" in line or "reload was cancelled" in line]

            self.processes[name].send_signal(signal.SIGHUP)
            self.wait_for(f"the reload of {name}", list_outcomes)
            outcome = list_outcomes()[0]
            if "cannot continue this gateway" in outcome and "within" not in outcome:
                raise UpgradeError(f"{name}: {outcome}")
            return "serving NBD" in outcome

        self.wait_for(f"a successful reload of {name}", has_reloaded)

    def check_cluster_version(self, expected):
        self.wait_for("upgrade status", lambda: self.get_json("upgrade", "status"))
        actual = self.get_json("upgrade", "status").get("cluster_version")
        if actual != expected:
            raise UpgradeError(f"cluster_version={actual}, expected={expected}")
