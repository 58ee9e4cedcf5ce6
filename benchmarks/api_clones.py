#!/usr/bin/env python3
"""Creates clones with one `curl` process at a time, kills the leader meanwhile, and repeats them."""

import argparse
import json
import os
import signal
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from harness.cluster import Layout
from harness.processes import run_command, wait_until
from harness.qblock_cluster import DEFAULT_PROGRAM, QblockCluster, start_qblock

KILL_DELAY_SECONDS = 2


def put_clones(cluster: QblockCluster, clone_count: int) -> str:
    """Returns the duration, its part outside the starts of `curl`, and the counts of statuses."""
    curl = ["curl", "--silent", "--unix-socket", cluster.directory / "api-0/api.sock", "-X", "PUT"]
    curl += ["--output", os.devnull, "--write-out", "%{http_code} %{time_total}"]
    curl += ["--data", json.dumps({"parent": "golden@v1"})]
    start_time = time.monotonic()
    outputs = [
        run_command(*curl, f"http://localhost/v1/volumes/desktop-{index}").split()
        for index in range(clone_count)
    ]
    seconds = time.monotonic() - start_time
    status_counts = dict(Counter(status for status, _ in outputs))
    latencies = [float(request_seconds) for _, request_seconds in outputs]
    requests = f"{sum(latencies):.1f} s in requests, slowest {max(latencies):.2f} s"
    return f"{seconds:.1f} s ({requests}), {status_counts}"


def list_audited_clones(cluster: QblockCluster) -> list[str]:
    logs = (path.read_text() for path in cluster.directory.glob("controller-*/log"))
    lines = (line for log in logs for line in log.splitlines() if '"volume.clone"' in line)
    return [json.loads(line)["request_id"] for line in lines]


def run_measurement(cluster: QblockCluster, clone_count: int) -> None:
    cluster.create_volume("golden", 100 << 30)
    cluster.run("snapshot", "create", "golden@v1")
    wait_until((cluster.directory / "api-0/api.sock").exists)
    controllers = cluster.fetch_report("controller", "list")
    (leader_name,) = (entry["name"] for entry in controllers if entry["is_leader"])
    kill_arguments = (*cluster.list_process_ids(leader_name), signal.SIGKILL)
    kill_timer = threading.Timer(KILL_DELAY_SECONDS, os.kill, kill_arguments)
    kill_timer.start()
    print("first pass:", put_clones(cluster, clone_count), flush=True)
    kill_timer.join()
    volumes = cluster.fetch_report("volume", "list")
    print("second pass:", put_clones(cluster, clone_count))
    assert cluster.fetch_report("volume", "list") == volumes, "the second pass changed a volume"
    assert sum(volume["name"].startswith("desktop-") for volume in volumes) == clone_count
    request_ids = list_audited_clones(cluster)
    print(f"audit trail: {len(request_ids)} lines for {len(set(request_ids))} clones")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--program", type=Path, default=DEFAULT_PROGRAM)
    add("--directory", type=Path, default=Path("/var/tmp"), help="parent of the cluster")
    add("--clones", type=int, default=3000)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_qblock(options.program, Path(directory), Layout(node_bytes=256 << 20)) as cluster,
    ):
        run_measurement(cluster, options.clones)


if __name__ == "__main__":
    main()
