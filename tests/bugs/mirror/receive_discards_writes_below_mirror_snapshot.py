"""`snapshot receive` discards writes that only a mirror snapshot keeps, which two further cycles delete."""

import subprocess

from sites import POOL_NAME, run_with_sites


def transfer_stream(source, target, *arguments):
    command = [source.binary, "snapshot", "send", *arguments, "--cluster", source.admin_directory]
    stream = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    command = [target.binary, "snapshot", "receive", "disk", "--cluster", target.admin_directory]
    return subprocess.run(command, input=stream, capture_output=True, check=False)


def iter_failures(first, second):
    second.create_disk("original", 1)
    for value in (1, 2, 3):
        second.write_value("original", value)
        second.run_qblock("snapshot", "create", f"original@{value}")
    transfer_stream(second, first, "original@1").check_returncode()
    first.run_qblock("volume", "set", "disk", "--pool", POOL_NAME)
    second.run_cycle(first)
    result = transfer_stream(second, first, "original@2", "--from", "original@1")
    yield result.returncode and f"the unwritten volume refuses the stream: {result.stderr}"
    first.write_value("disk", 9)
    second.run_cycle(first)

    result = transfer_stream(second, first, "original@3", "--from", "original@2")

    yield (not result.returncode or first.read_value("disk") != 9) and "the stream has replaced the guest's write"


run_with_sites(iter_failures)
