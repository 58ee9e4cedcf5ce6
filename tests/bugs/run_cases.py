#!/usr/bin/python3 -B
"""Runs the scripts in each directory's cases.toml, each in its own network, mount and PID namespace. Needs root.

A script exits with 0 if the product is right, 1 if its bug shows and 2 if its setup fails.
QBLOCK names the executable, and CLIENT_SHELL the example `client_shell`.
The output and the process logs of each failed case stay in a directory below target/bug-logs.

Each table of a cases.toml names a script and its arguments, and can have these keys:

symptom:         marks an open bug. The script must exit with 1, and its last line must match this.
is_intermittent: the bug depends on timing or placement, so the script may also exit with 0.
needs_low_load:  the script uses several cores or has a short time limit, so it runs last, beside few others.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from support.process_logs import DIRECTORY_VARIABLE, copy_logs

DIRECTORY = Path(__file__).resolve().parent
LOG_DIRECTORY = DIRECTORY.parents[1] / "target" / "bug-logs"
PRINTED_LINE_COUNT = 8
PRINTED_LINE_LENGTH = 260
PRINTED_LOG_COUNT = 16
LOW_LOAD_JOB_COUNT = 5
# The shell stays as PID 1 and reaps the detached processes.
ISOLATION_COMMAND = [
    *("timeout", "--signal=KILL", "600", "unshare", "--net", "--pid", "--mount-proc", "--kill-child"),
    *("bash", "-c", 'ip link set lo up && "$@"; exit $?', "bash", sys.executable),
]


@dataclass
class Case:
    command: str
    symptom: str | None = None
    is_intermittent: bool = False
    needs_low_load: bool = False


def load_cases() -> list[Case]:
    """Returns the cases of all directories, interleaved so that the first of each directory start first."""
    ranked_cases = []
    for path in sorted(DIRECTORY.glob("*/cases.toml")):
        tables = tomllib.loads(path.read_text())
        for index, (command, table) in enumerate(tables.items()):
            ranked_cases.append((index / len(tables), Case(f"{path.parent.name}/{command}", **table)))
    return [case for _, case in sorted(ranked_cases, key=lambda ranked_case: ranked_case[0])]


def classify_result(case: Case, exit_code: int, verdict: str) -> str:
    if exit_code == 0:
        if case.symptom is None:
            return "passed"
        return "not shown" if case.is_intermittent else "FAILED"
    if exit_code == 1 and case.symptom is not None and re.match(f"BUG: .*({case.symptom})", verdict):
        return "expected failure"
    return "FAILED"


def format_log_ends(log_directory: Path) -> str:
    paths = sorted(log_directory.glob("*.log"))
    lines = []
    for path in paths[:PRINTED_LOG_COUNT]:
        last_lines = path.read_text(errors="replace").splitlines()[-PRINTED_LINE_COUNT:]
        lines += [f"-- {path.name}", *(line[:PRINTED_LINE_LENGTH] for line in last_lines)]
    return "\n".join([*lines, f"-- {log_directory} has the output and {len(paths)} logs"])


def run_case(case: Case) -> tuple[str, str]:
    """Returns the outcome and, after a failure, the ends of the logs and of the script's output."""
    start_time = time.monotonic()
    path, *arguments = case.command.split()
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    log_directory = Path(tempfile.mkdtemp(prefix=re.sub(r"[^\w.-]", "_", case.command)[:200] + ".", dir=LOG_DIRECTORY))
    environment = {**os.environ, "PYTHONPATH": str(DIRECTORY / "support"), DIRECTORY_VARIABLE: str(log_directory)}
    with tempfile.TemporaryDirectory(prefix="qb", ignore_cleanup_errors=True) as directory:
        result = subprocess.run(
            [*ISOLATION_COMMAND, "-B", str(DIRECTORY / path), *arguments],
            env={**environment, "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
            check=False,
        )
        # support/sitecustomize.py has copied those that the script has deleted.
        copy_logs(directory, str(log_directory))
    verdict = (result.stdout.strip() or result.stderr.strip() or "no output").splitlines()[-1]
    outcome = classify_result(case, result.returncode, verdict)
    summary = f"{outcome}: {case.command}: exit_code={result.returncode} seconds={time.monotonic() - start_time:.0f}"
    print(f"{summary} {verdict[:400]}\n", end="", flush=True)
    if outcome != "FAILED":
        shutil.rmtree(log_directory)
        return outcome, ""
    (log_directory / "output.txt").write_text(f"{result.stderr}{result.stdout}{summary}\n")
    output_end = f"---- {summary}\n{result.stderr[-1500:]}{result.stdout[-1500:]}"
    return outcome, f"---- logs of {case.command}\n{format_log_ends(log_directory)}\n{output_end}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="regular expression that selects commands")
    parser.add_argument("--jobs", type=int, default=(len(os.sched_getaffinity(0)) + 3) // 2)
    options = parser.parse_args()
    cases = [case for case in load_cases() if re.search(options.pattern, case.command)]
    if not cases:
        parser.error(f"no command matches pattern={options.pattern!r}")
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(run_case, [case for case in cases if not case.needs_low_load]))
    with ThreadPoolExecutor(min(options.jobs, LOW_LOAD_JOB_COUNT)) as executor:
        results += executor.map(run_case, [case for case in cases if case.needs_low_load])
    print(*(output for outcome, output in results if outcome == "FAILED"), sep="\n")
    outcomes = [outcome for outcome, _ in results]
    print(", ".join(f"{outcomes.count(outcome)} {outcome}" for outcome in sorted(set(outcomes))))
    return int("FAILED" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
