#!/usr/bin/python3
"""Expected: a value that is invalid in every cluster state gives exit status 2. --control has unparsable values."""

from local_cluster import IS_CONTROL, LocalCluster, run_scenario

COMMANDS = [
    "config set scrub_interval 0s",
    "volume create large --size 129T",
    "volume set quickstart --max-bandwidth 5",
    "maintenance hold --host node-0 --duration 31d",
]


def run_test():
    with LocalCluster("--quota", "64MiB", "--nodes", 3, "--groups", 16) as cluster:
        commands = [command + "?" * IS_CONTROL for command in COMMANDS]
        exit_codes = {command: cluster.run_command(*command.split(), check=False).returncode for command in commands}
        return None if set(exit_codes.values()) == {2} else f"exit_codes={exit_codes}"


run_scenario(run_test)
