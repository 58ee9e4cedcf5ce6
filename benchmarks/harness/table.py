"""The tables of results, in Markdown."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from statistics import median

from harness.cluster import REPLICA_COUNT
from harness.measurement import TARGET_P99_MS, Measurement, format_figure

RATE_FIELDS = ("iops", "megabytes_per_second")
# The systems that get a table of their own, with one row for each job.
JOB_TABLES = ("paths", "workloads")


@dataclass(frozen=True)
class Row:
    title: str
    job: str
    field: str
    # The hardware job that bounds the figure, if it is not the one named `job`.
    limit_job: str | None = None


ROWS = (
    Row("Main figure, 85% full, MB/s", "pressure-85", "megabytes_per_second", "write-64k"),
    Row("Main figure, 50% full, MB/s", "pressure-50", "megabytes_per_second", "write-64k"),
    Row("Main figure, 94% full, MB/s", "pressure-94", "megabytes_per_second", "write-64k"),
    Row("Main figure, 50% of 7,700 MiB, MB/s", "pressure-50-large", "megabytes_per_second"),
    Row("64 KiB write at 105 MB/s, p99, ms", "poisson-1600", "p99_ms"),
    Row("64 KiB write, depth 1, p50, ms", "write-64k-depth-1", "p50_ms"),
    Row("4 KiB write, depth 1, p50, ms", "write-4k-depth-1", "p50_ms"),
    Row("4 KiB read, depth 1, p50, ms", "read-4k-depth-1", "p50_ms"),
    Row("4 KiB uniform write, 8 x 16, IOPS", "write-4k", "iops"),
    Row("4 KiB Zipf write, 8 x 16, IOPS", "write-4k-zipf", "iops"),
    Row("64 KiB uniform write, 8 x 16, MB/s", "write-64k", "megabytes_per_second"),
    Row("1 MiB sequential write, 1 x 16, MB/s", "write-1m-sequential", "megabytes_per_second"),
    Row("4 KiB Zipf read, 8 x 16, IOPS", "read-4k-zipf", "iops"),
    Row("64 KiB Zipf read, 8 x 16, MB/s", "read-64k-zipf", "megabytes_per_second"),
    Row("64 KiB write, server CPU, s/GB", "write-64k", "server_cpu_seconds_per_gb"),
    Row("64 KiB write, fio CPU, s/GB", "write-64k", "client_cpu_seconds_per_gb"),
    Row("64 KiB write, 50% full, disk bytes per byte", "write-64k", "write_amplification"),
    Row("64 KiB write, 94% full, disk bytes per byte", "full-write-64k", "write_amplification"),
    Row("64 KiB write, 94% full, MB/s", "full-write-64k", "megabytes_per_second", "write-64k"),
    Row("Longest write, no failure, ms", "write-64k", "max_ms", limit_job=""),
    Row("Longest write, node killed, ms", "kill-write", "max_ms"),
    Row("Longest write, node paused, ms", "pause-write", "max_ms"),
    Row("Longest write, node slowed, ms", "slow-write", "max_ms"),
    Row("Longest read, node slowed, ms", "slow-read", "max_ms"),
    Row("Required copies at the first ENOSPC, %", "full-first-refusal", "fill_percent"),
)


def list_figures(
    measurements: Sequence[Measurement], systems: Sequence[str], job: str, field: str
) -> list[float]:
    runs = (run for run in measurements if run.system in systems and run.job == job)
    return [figure for run in runs if (figure := getattr(run, field)) is not None]


def format_runs(figures: Sequence[float]) -> str:
    """Formats the median, followed by every run if there are several."""
    runs = " / ".join(map(format_figure, figures))
    return f"**{format_figure(median(figures))}** ({runs})" if len(figures) > 1 else runs


def format_markdown(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    lines = [header, ["---"] * len(header), *rows] if rows else []
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def clear_failed_search(run: Measurement) -> Measurement:
    """A search in which no rate met `TARGET_P99_MS` reports its last attempt. That counts as 0."""
    is_failed = run.system == "pressure" and (run.p99_ms or 0) > TARGET_P99_MS
    return replace(run, megabytes_per_second=0) if is_failed else run


def format_tables(measurements: Sequence[Measurement]) -> str:
    measurements = [clear_failed_search(run) for run in measurements]
    tables = [format_comparison(measurements), *(format_jobs(measurements, s) for s in JOB_TABLES)]
    return "\n\n".join(filter(None, tables))


def format_jobs(measurements: Sequence[Measurement], system: str) -> str:
    fields = ("p50_ms", "p99_ms", "megabytes_per_second")
    rows = [
        [f"`{job}`", *(format_runs(list_figures(measurements, [system], job, f)) for f in fields)]
        for job in dict.fromkeys(run.job for run in measurements if run.system == system)
    ]
    return format_markdown(["Job", "p50 or duration, ms", "p99, ms", "MB/s"], rows)


def format_comparison(measurements: Sequence[Measurement]) -> str:
    """Leaves out the rows whose job did not run."""
    rows = []
    for row in ROWS:
        qblock = list_figures(measurements, ["qblock", "full", "pressure"], row.job, row.field)
        ceph = list_figures(measurements, ["ceph"], row.job, row.field)
        limit_job = row.job if row.limit_job is None else row.limit_job
        limits = list_figures(measurements, ["hardware"], limit_job, row.field)
        is_rate = row.field in RATE_FIELDS
        if is_rate and limit_job.startswith("write"):
            limits = [limit / REPLICA_COUNT for limit in limits]
        speedup = ""
        if qblock and ceph:
            ratio = median(qblock) / median(ceph)
            speedup = f"{ratio if is_rate else 1 / ratio:.1f}x"
        if qblock or ceph:
            cells = [format_runs(qblock), format_runs(ceph), speedup, format_runs(limits)]
            rows.append([row.title, *cells])
    return format_markdown(["Measure", "qblock", "Ceph RBD", "Advantage", "Hardware limit"], rows)
