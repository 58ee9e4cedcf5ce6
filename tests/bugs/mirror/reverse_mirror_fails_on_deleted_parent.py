"""After a switch, every reverse cycle fails if the former source has flattened a clone and deleted its parent."""

from sites import POOL_NAME, VOLUME_BYTES, run_with_sites


def iter_failures(first, second):
    for name in ("golden", "deleted"):
        first.run_qblock("volume", "create", name, "--size", VOLUME_BYTES)
        first.write_value(name, 1)
        first.run_qblock("snapshot", "create", f"{name}@v1")
        first.run_qblock("volume", "clone", f"{name}@v1", f"{name}-clone", "--pool", POOL_NAME)
    second.run_cycle(first)
    for name in ("golden-clone", "deleted-clone"):
        first.run_qblock("volume", "flatten", name)
    first.run_qblock("snapshot", "delete", "golden@v1", "--yes")
    first.run_when_closed("volume", "delete", "deleted", "--yes")
    second.switch_from(first, "golden-clone", "deleted-clone")
    second.write_value("golden-clone", 2)

    yield first.find_cycle_error(second)

    yield first.read_value("golden-clone") != 2 and "the reverse cycle has not copied the write"
    yield "deleted" in [it["name"] for it in first.get_json("volume", "list")] and "the deleted parent has returned"


run_with_sites(iter_failures)
