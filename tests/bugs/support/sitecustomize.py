"""Saves the process logs in each directory that a case deletes, for run_cases.py.

Python imports this module at every start, because its directory is in PYTHONPATH. It therefore also covers a script
that re-executes itself, and `tempfile.TemporaryDirectory`.
"""

import os
import sys

from process_logs import DIRECTORY_VARIABLE, copy_logs


def handle_audit_event(event: str, arguments: tuple) -> None:
    if event == "shutil.rmtree":
        copy_logs(os.fsdecode(arguments[0]), OUTPUT_DIRECTORY)


if OUTPUT_DIRECTORY := os.environ.get(DIRECTORY_VARIABLE):
    sys.addaudithook(handle_audit_event)
