"""The fio jobs that run on both storage systems."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from fnmatch import fnmatchcase
from pathlib import Path

from harness.cluster import VOLUME_COUNT, Cluster, Layout
from harness.faults import (
    FAULT_DELAY_SECONDS,
    Fault,
    inject_fault,
    kill_node,
    pause_node,
    slow_node,
)
from harness.fio import Target, Workload, fill_targets, run_workload
from harness.measurement import Measurement
from harness.processes import wait_until

# Both systems report their health from heartbeats.
HEALTH_REPORT_DELAY_SECONDS = 2
# Lets file growth, repair and the disk's own write-back end after a fill.
SETTLING_SECONDS = 5
# The second parameter gives every run the same hot offsets.
ZIPF = ("--random_distribution=zipf:1.1:0.5",)
POISSON_RATES = (400, 1600, 3200, 4800, 6400)


@dataclass(frozen=True)
class RunOptions:
    program: Path
    layout: Layout
    job_patterns: Sequence[str]
    duration_seconds: float

    def is_selected(self, job_name: str) -> bool:
        return any(fnmatchcase(job_name, pattern) for pattern in self.job_patterns)


@dataclass(frozen=True)
class Job:
    workload: Workload
    duration_factor: float = 1
    fault: Fault | None = None


def create_poisson_job(total_iops: int) -> Job:
    options = ("--rate_process=poisson", f"--rate_iops={total_iops // VOLUME_COUNT}")
    return Job(Workload("randwrite", "64k", options=options), duration_factor=0.6)


JOBS = {
    "write-64k-depth-1": Job(Workload("randwrite", "64k", 1, 1), duration_factor=0.4),
    "write-4k-depth-1": Job(Workload("randwrite", "4k", 1, 1), duration_factor=0.4),
    "read-4k-depth-1": Job(Workload("randread", "4k", 1, 1), duration_factor=0.4),
    **{f"poisson-{rate}": create_poisson_job(rate) for rate in POISSON_RATES},
    "write-64k": Job(Workload("randwrite", "64k")),
    "write-1m-sequential": Job(Workload("write", "1m", volume_count=1)),
    "read-64k-zipf": Job(Workload("randread", "64k", options=ZIPF)),
    "read-4k-zipf": Job(Workload("randread", "4k", options=ZIPF)),
    "write-4k": Job(Workload("randwrite", "4k")),
    "write-4k-zipf": Job(Workload("randwrite", "4k", options=ZIPF)),
    "slow-read": Job(Workload("randread", "4k", options=ZIPF), 0.2, slow_node),
    "slow-write": Job(Workload("randwrite", "64k"), 0.2, slow_node),
    "kill-write": Job(Workload("randwrite", "64k"), 0.2, kill_node),
    # Long enough for qblock's call timeout of 5 s. fio also waits for the requests in flight.
    "pause-write": Job(Workload("randwrite", "64k"), 1.2, pause_node),
}


def create_filled_volumes(cluster: Cluster, layout: Layout) -> list[Target]:
    names = (f"volume{index}" for index in range(VOLUME_COUNT))
    targets = [cluster.create_volume(name, layout.volume_bytes) for name in names]
    fill_targets(targets)
    time.sleep(SETTLING_SECONDS)
    return targets


def run_jobs(
    cluster: Cluster, targets: Sequence[Target], options: RunOptions
) -> Iterator[Measurement]:
    is_recovering = False
    for name, job in JOBS.items():
        if not options.is_selected(name):
            continue
        if is_recovering:
            wait_until_recovered(cluster)
        duration = options.duration_seconds * job.duration_factor
        if job.fault is None:
            measurement = run_workload(job.workload, targets, duration, cluster.list_process_ids())
        else:
            with inject_fault(job.fault, cluster):
                measurement = run_workload(job.workload, targets, FAULT_DELAY_SECONDS + duration)
        is_recovering = job.fault is not None
        yield replace(measurement, job=name)


def wait_until_recovered(cluster: Cluster) -> None:
    time.sleep(HEALTH_REPORT_DELAY_SECONDS)
    wait_until(cluster.is_healthy)
