"""After a restore of the source's cluster, the cycle after a resync deletes the only copy of a later snapshot."""

import os
import shutil

from separate_processes import run_command, wait_until
from sites import run_with_sites


def iter_failures(first, second):
    first.create_disk("disk", 1)
    second.run_cycle(first)
    directories = [f"{first.directory}/{name}" for name in first.list_names("controller") + first.list_names("node")]
    first.stop_all_processes()
    for directory in directories:
        run_command("cp", "-a", directory, f"{directory}.backup")
    first.start_all_processes()
    first.write_value("disk", 2)
    first.run_qblock("snapshot", "create", "disk@later")
    first.write_value("disk", 3)
    second.run_cycle(first)
    first.stop_all_processes()
    for directory in directories:
        shutil.rmtree(directory)
        os.rename(f"{directory}.backup", directory)
    first.run_qblock("cluster", "restore", "--new-history", *directories)
    for name in first.list_names():
        first.start_process(name)
    if not wait_until(lambda: first.run_qblock("controller", "rebuild", "--yes", check=False).returncode == 0, 120):
        raise RuntimeError("the rebuild of the controllers fails")
    first.run_qblock("volume", "unlock", "--all")

    yield "mirror resync" not in (second.find_cycle_error(first) or "") and "the cycle reports no divergence"
    yield second.read_value("disk") != 3 and "the restored source has overwritten its replica"
    second.run_when_closed("mirror", "resync", "disk")
    for _ in range(2):
        second.run_cycle(first)

    names = [name for name in second.list_snapshot_names("disk") if not name.startswith("mirror-")]
    values = [second.read_value(name) for name in ["disk", *(f"disk@{name}" for name in names)]]
    yield values != [1, 2, 3] and f"the head and the snapshots {names} have values={values}"


run_with_sites(iter_failures)
