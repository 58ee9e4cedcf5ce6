"""The result of one run of one job, and the CSV file that keeps every run."""

import csv
from dataclasses import astuple, dataclass, fields
from pathlib import Path

TARGET_P99_MS = 5


@dataclass(frozen=True)
class Measurement:
    """A figure is `None` if it does not apply to the job."""

    system: str
    job: str
    iops: float | None = None
    megabytes_per_second: float | None = None
    p50_ms: float | None = None
    p99_ms: float | None = None
    p999_ms: float | None = None
    max_ms: float | None = None
    server_cpu_seconds_per_gb: float | None = None
    client_cpu_seconds_per_gb: float | None = None
    write_amplification: float | None = None
    fill_percent: float | None = None
    read_p99_ms: float | None = None
    demotion_count: float | None = None

    def format_row(self) -> str:
        system, job, *figures = astuple(self)
        cells = ["" if figure is None else format_figure(figure) for figure in figures]
        return ",".join([system, job, *cells]).rstrip(",")


def format_figure(figure: float) -> str:
    """Keeps three significant digits, and all digits before the decimal point."""
    return f"{figure:.0f}" if figure >= 100 else f"{figure:.3g}"


def append_measurement(path: Path, measurement: Measurement) -> None:
    with path.open("a") as output:
        if output.tell() == 0:
            print(",".join(field.name for field in fields(Measurement)), file=output)
        print(measurement.format_row(), file=output)


def read_measurements(path: Path) -> list[Measurement]:
    _, *rows = csv.reader(path.read_text().splitlines())
    return [
        Measurement(system, job, *(float(cell) if cell else None for cell in cells))
        for system, job, *cells in rows
    ]
