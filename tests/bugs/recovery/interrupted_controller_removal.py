"""`controller remove` is killed between the removal and the revocation. Repeating it must revoke the certificate."""

import os
import subprocess
import time

from local_cluster import CONTROLLERS, LocalCluster, run_scenario, wait_until


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        name = next(entry["name"] for entry in cluster.query_json("controller", "list") if not entry["is_leader"])
        command = cluster.spawn_command("controller", "remove", name)
        time.sleep(3)
        calls = "writev,sendmsg,sendto"
        options = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=1s"]
        tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, "-p", str(command.pid), *options])
        logs = [cluster.directory / controller / "log" for controller in CONTROLLERS]
        assert wait_until(lambda: any("controller.remove" in log.read_text() for log in logs), 90, 0.001)
        command.kill()
        tracer.wait()
        command.wait()

        result = cluster.run_command("controller", "remove", name, check=False)

        states = [entry["state"] for entry in cluster.query_json("credentials", "list") if entry["name"] == name]
        return None if states == ["revoked"] else f"{name} has {states=} after the repetition: {result.summary}"


run_scenario(run_test)
