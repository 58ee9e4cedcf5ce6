"""Repeats a scenario whose bug depends on timing. A correct product must pass every run."""

from separate_processes import run_scenario


def run_repeatedly(list_failures, run_count=4):
    """Like `run_scenario`, with the failures of the first of `run_count` runs that has any."""
    run_scenario(lambda: next(filter(None, (list_failures() for _ in range(run_count))), []))
