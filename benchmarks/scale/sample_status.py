#!/usr/bin/env python3
"""Prints a summary of `qblock status` as a line of JSON each second, until it is terminated."""

import argparse
import json
import subprocess
import time
from collections import Counter
from typing import Any

INTERVAL_SECONDS = 1.0
TIMEOUT_SECONDS = 30
SILENT_STATES = ("down", "dead")
COPIED_FIELDS = (
    "health",
    "missing_member_count",
    "unavailable_group_count",
    "replica_set_count",
    "max_partner_count",
    "controller_error",
)
SUMMED_FIELDS = ("change_backlog_count", "repair_backlog_count", "is_out_of_space")
MAX_TEXT_COUNT = 4


def fetch_status(cluster: str) -> dict[str, Any] | None:
    command = ["qblock", "--cluster", cluster, "status", "--json"]
    try:
        result = subprocess.run(command, check=False, capture_output=True, timeout=TIMEOUT_SECONDS)
        return dict(json.loads(result.stdout))
    except (subprocess.TimeoutExpired, ValueError):
        return None


def summarize_status(status: dict[str, Any]) -> dict[str, Any]:
    """The fills are those of the running nodes."""
    nodes = [node for node in status["nodes"] if node["state"] not in SILENT_STATES]
    silent_hosts = [node["host"] for node in status["nodes"] if node["state"] in SILENT_STATES]
    totals: Counter[str] = Counter()
    for node in nodes:
        totals.update({name: node[name] for name in node if name.endswith("_bytes")})
        totals.update({name: int(node[name]) for name in SUMMED_FIELDS})
        totals.update(node["counters"])
    fills = [node["required_bytes"] / max(node["quota_bytes"], 1) for node in nodes]
    wait_reasons = [reason for node in nodes for reason in node["wait_reasons"]]
    return {name: status[name] for name in COPIED_FIELDS} | {
        "quota_fill": totals["required_bytes"] / max(totals["quota_bytes"], 1),
        "min_quota_fill": min(fills, default=0),
        "max_quota_fill": max(fills, default=0),
        "down_counts": Counter(silent_hosts),
        "reasons": status["reasons"][:MAX_TEXT_COUNT],
        "wait_reasons": wait_reasons[:: len(wait_reasons) // MAX_TEXT_COUNT + 1],
        "totals": +totals,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", help="the admin directory")
    parser.add_argument("--fault-command", help="shell command to run once, at --fault-fill")
    parser.add_argument("--fault-fill", type=float, default=0, help="fraction of the quotas")
    options = parser.parse_args()
    fault_command = options.fault_command
    while True:
        start_time = time.time()
        if status := fetch_status(options.cluster):
            sample = {"time": start_time, "seconds": time.time() - start_time}
            sample |= summarize_status(status)
            if fault_command and sample["quota_fill"] >= options.fault_fill:
                subprocess.Popen(fault_command, shell=True, stdout=subprocess.DEVNULL)
                fault_command, sample["fault_time"] = None, time.time()
            print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(max(start_time + INTERVAL_SECONDS - time.time(), 0))


if __name__ == "__main__":
    main()
