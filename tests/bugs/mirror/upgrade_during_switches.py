"""Volumes that release 0.3.0 has left at each step of a switch continue without a lost write.

QBLOCK_0_3_0 names that release's executable.
"""

import os

from sites import POOL_NAME, run_with_sites


def iter_failures(first, second):
    names = ("following", "demoted", "synchronized", "switched", "returning", "reverted", "deleted", "forced")
    for name in names:
        first.create_disk(name, 1)
    first.run_qblock("snapshot", "create", "reverted@good")
    first.write_value("reverted", 9)
    first.run_when_closed("mirror", "demote", "synchronized")
    second.switch_from(first, "switched", "returning", "reverted", "deleted")
    second.run_qblock("mirror", "promote", "forced", "--force")
    for name in ("following", "demoted", "forced"):
        first.write_value(name, 2)
    for name in ("switched", "returning", "forced"):
        second.write_value(name, 3)
    second.run_when_closed("snapshot", "revert", "reverted@good", "--yes")
    second.run_when_closed("volume", "delete", "deleted", "--yes")
    for site, name in ((first, "demoted"), (first, "forced"), (second, "returning"), (second, "reverted")):
        site.run_when_closed("mirror", "demote", name)
    for site in (first, second):
        site.restart_with_current_binary()
    for site in (second, first):
        yield "upgrade finalize" not in (second.find_cycle_error(first) or "") and "a cycle runs at version 4"
        site.finalize_upgrade()

    yield second.find_cycle_error(first)
    error = first.find_cycle_error(second) or ""
    yield not ("1 step(s)" in error and "diverged" in error) and f"error={error}"
    first.run_when_closed("mirror", "resync", "forced")
    yield from (first.find_cycle_error(second), second.find_cycle_error(first))

    expected = {
        "following": 2,
        "demoted": 2,
        "synchronized": 1,
        "switched": 3,
        "returning": 3,
        "reverted": 1,
        "forced": 3,
    }
    for name, value in expected.items():
        values = [site.read_value(name) for site in (first, second)]
        yield values != [value, value] and f"{name} has values={values}"
        former, latest = (second, first) if name in ("following", "returning", "reverted") else (first, second)
        yield former.accepts_promotion(name) and f"both sites accept a promotion of {name}"
        yield not latest.accepts_promotion(name) and f"no site accepts a promotion of {name}"
    diverged_names = [name for name in first.list_snapshot_names("forced") if name.startswith("diverged-")]
    yield first.read_value(f"forced@{diverged_names[0]}") != 2 and "the diverged write is lost"
    volume_names = [volume["name"] for volume in second.get_json("volume", "list", "--pool", POOL_NAME)]
    yield "deleted" in volume_names and "the deleted volume has returned"


run_with_sites(iter_failures, os.environ["QBLOCK_0_3_0"])
