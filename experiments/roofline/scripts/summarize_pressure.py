#!/usr/bin/env python3
"""Prints the JSON of `qblock bench pressure`, from stdin, in the format of `roofline --search`."""

import json
import sys

report = json.load(sys.stdin)
result = report["result"]
writes = result["small_writes"]
steps = (
    f"{step['write_megabytes_per_second']:.0f}:{step['small_writes']['p99_ms']:.1f}"
    for step in [*report["steps"], result]
)
print(
    f"met={report['is_target_met']} {result['write_megabytes_per_second']:.0f} MB/s",
    f"p999={writes['p999_ms']:.1f} max={writes['max_ms']:.0f} read={result['reads']['p99_ms']:.1f}",
    f"sat={report['saturation']['write_megabytes_per_second']:.0f} m{writes['p50_ms']:.2f}",
    f"L{result['large_writes']['p99_ms']:.0f}",
    f"c{report['node_cpu_seconds_per_gigabyte']:.1f}+{report['gateway_cpu_seconds_per_gigabyte']:.1f}",
    f"r{report['disk_requests_per_write']:.1f} f{report['disk_flushes_per_write']:.2f}",
    f"b{report['disk_bytes_per_client_byte']:.2f} [{' '.join(steps)}]",
)
