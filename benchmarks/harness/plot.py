"""The plot of p99 latency against throughput."""

from collections.abc import Sequence
from pathlib import Path
from statistics import median

from matplotlib import rc_context
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

from harness.jobs import POISSON_RATES
from harness.measurement import TARGET_P99_MS, Measurement
from harness.table import list_figures

PLOTTED_JOBS = [*(f"poisson-{rate}" for rate in POISSON_RATES), "write-64k"]


def save_plot(measurements: Sequence[Measurement], path: Path) -> None:
    """Draws each run as a point, and a line through the medians of each offered rate."""
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for system, label, color in (("qblock", "qblock", "C0"), ("ceph", "Ceph RBD", "C3")):
        median_rates, median_latencies = [], []
        for job in PLOTTED_JOBS:
            rates = list_figures(measurements, [system], job, "megabytes_per_second")
            latencies = list_figures(measurements, [system], job, "p99_ms")
            if rates:
                axes.scatter(rates, latencies, color=color, s=14, alpha=0.6)
                median_rates.append(median(rates))
                median_latencies.append(median(latencies))
        axes.plot(median_rates, median_latencies, color=color, label=label)
    axes.axhline(TARGET_P99_MS, color="gray", linestyle="--", label=f"{TARGET_P99_MS} ms")
    axes.set_title("Durable 64 KiB random writes, three copies")
    axes.set(xlabel="Throughput (MB/s)", ylabel="p99 latency (ms)", yscale="log", xlim=(0, None))
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter("{x:g}")
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend()
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(path)
