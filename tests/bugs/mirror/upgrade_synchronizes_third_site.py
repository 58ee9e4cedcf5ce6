"""After the upgrade, a third site accepts a promotion of volumes that release 0.3.0 has switched to the second.

QBLOCK_0_3_0 names that release's executable.
"""

import os

from sites import run_with_sites


def iter_failures(first, second, third):
    names = ("synchronized", "following", "unfinished")
    for name in names:
        first.create_disk(name, 1)
    first.run_when_closed("mirror", "demote", "synchronized")
    third.run_cycle(first)
    first.run_when_closed("mirror", "demote", "unfinished")
    second.switch_from(first, "synchronized", "following")
    for name in names[:2]:
        second.write_value(name, 2)
    for site in (first, second, third):
        site.restart_with_current_binary()
        site.finalize_upgrade()

    yield "handed over" not in (third.find_cycle_error(first) or "") and "the third site reports no handover"

    for name in names:
        yield third.accepts_promotion(name) and f"the third site accepts a promotion of {name}"
    yield second.find_cycle_error(first)
    yield not second.accepts_promotion("unfinished") and "the second site cannot finish its switch"


run_with_sites(iter_failures, os.environ["QBLOCK_0_3_0"], site_count=3)
