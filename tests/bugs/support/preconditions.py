"""Repeats a scenario whose setup depends on a race. A verdict and any other error are never repeated."""

from collections.abc import Callable
from typing import TypeVar

ATTEMPT_COUNT = 8
Verdict = TypeVar("Verdict")


class PreconditionError(Exception):
    """The product has behaved correctly so far, but the setup has missed the state under test."""


def repeat_setup(scenario: Callable[..., Verdict]) -> Callable[..., Verdict]:
    """Decorates a `scenario` that creates its own cluster."""

    def run_attempts(*arguments: object) -> Verdict:
        for attempt_index in range(ATTEMPT_COUNT - 1):
            try:
                return scenario(*arguments)
            except PreconditionError as error:
                print(f"repeating the setup after {attempt_index=}: {error}", flush=True)
        return scenario(*arguments)

    return run_attempts
