"""Copies the process logs of a case, which are the regular files named `log` or `*.log`."""

import contextlib
import itertools
import os
import stat

DIRECTORY_VARIABLE = "CASE_LOG_DIRECTORY"
MAX_LOG_BYTES = 4 << 20


def copy_logs(source_directory: str, output_directory: str) -> None:
    """Copies the last MAX_LOG_BYTES of each nonempty log below `source_directory`, and ignores I/O errors."""
    for directory, _, file_names in os.walk(source_directory):
        for file_name in file_names:
            if file_name == "log" or file_name.endswith(".log"):
                with contextlib.suppress(OSError):
                    copy_log(os.path.join(directory, file_name), source_directory, output_directory)


def copy_log(path: str, source_directory: str, output_directory: str) -> None:
    status = os.lstat(path)
    if not stat.S_ISREG(status.st_mode) or status.st_size == 0:
        return
    relative_path = os.path.relpath(path, os.path.dirname(source_directory))
    name = relative_path.replace(os.sep, "_").removesuffix(".log").removesuffix("_log")
    candidates = (f"{output_directory}/{name}{f'.{index}' if index else ''}.log" for index in itertools.count())
    output_path = next(candidate for candidate in candidates if not os.path.exists(candidate))
    with open(path, "rb") as source, open(output_path, "wb") as output:
        source.seek(max(status.st_size - MAX_LOG_BYTES, 0))
        output.write(source.read(MAX_LOG_BYTES))
