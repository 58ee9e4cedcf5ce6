"""After a planned switch, the mirror from the demoted volumes undoes a revert, and recreates a deleted volume."""

from sites import POOL_NAME, run_with_sites


def iter_failures(first, second):
    for name in ("reverted", "deleted"):
        first.create_disk(name, 1)
    first.run_qblock("snapshot", "create", "reverted@good")
    first.write_value("reverted", 2)
    second.switch_from(first, "reverted", "deleted")
    second.run_when_closed("snapshot", "revert", "reverted@good", "--yes")
    second.run_when_closed("mirror", "demote", "reverted")
    second.write_value("deleted", 2)
    second.run_qblock("pool", "set", POOL_NAME, "--trash-retention", "7days")
    second.run_when_closed("volume", "delete", "deleted", "--yes")

    yield second.find_cycle_error(first)

    yield second.run_qblock("trash", "restore", "deleted", check=False).returncode and "the name is taken"
    yield first.find_cycle_error(second)
    yield not first.accepts_promotion("reverted") and "the switch back is refused"
    values = [site.read_value(name) for site in (first, second) for name in ("reverted", "deleted")]
    yield values != [1, 2, 1, 2] and f"values={values}"


run_with_sites(iter_failures)
