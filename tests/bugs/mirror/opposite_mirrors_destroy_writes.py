"""During a switch back before the first reverse cycle, overlapping cycles of both directions destroy writes."""

from sites import run_with_sites, wait_for_error

ROUND_COUNT = 4


def iter_failures(first, second):
    names = [f"disk-{index}" for index in range(6)]
    for name in names:
        first.create_disk(name, 1)
    for value in range(2, 2 + ROUND_COUNT):
        second.switch_from(first, *names)
        for name in names:
            second.write_value(name, value)
            second.run_when_closed("mirror", "demote", name)
        yield from map(wait_for_error, [first.start_cycle(second), second.start_cycle(first)])
        for name in names:
            yield second.accepts_promotion(name) and f"the demoted {name} accepts a promotion after its handover"
            if not first.accepts_promotion(name):
                yield f"{name} is not synchronized"
                return
            yield first.read_value(name) != value and f"{name} lacks value={value}"


run_with_sites(iter_failures)
