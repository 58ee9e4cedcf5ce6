#!/usr/bin/env python3
"""Exhaustive model of the register that decides one replica set change, with one restored member.

Proposer 0 is the joining node, which activates under ballot 0 without a prepare. Proposers 1 and 2 run
both phases, and abort unless they find an accepted outcome. Member A's machine is restored once.

recovery_model.py checks how positions are stored, so a certificate is one step here. A complete one
with two votes makes every later restore to before A's vote detected, and is refused if that vote is
already lost. An incomplete one does neither. The search fails if two outcomes are published.

Not modelled: the reads and writes under each outcome, and liveness.

Usage: change_model.py
The exit status is 0 if exactly the rule sets in SAFE_RULE_NAMES publish at most one outcome.
"""
import sys
from collections import deque, namedtuple
from collections.abc import Iterator
from itertools import combinations

MEMBERS = "ABC"
QUORUMS = (*combinations(range(3), 2), (0, 1, 2))

Register = namedtuple("Register", "promise accepted")
# `replies` holds each member's accepted proposal, or `None`. `sequence` is A's log position at its vote.
Proposer = namedtuple("Proposer", "phase outcome replies sequence is_vote_lost")
# `image` is `None`, A's register and sequence, or "used".
State = namedtuple("State", "registers sequence witnessed_sequence image proposers outcomes")

# The phases that may end with an incomplete certificate.
RULES = {
    "current_rules": {"prepare", "abort", "activate"},
    "activation_needs_witnesses": {"prepare", "abort"},
    "every_outcome_needs_witnesses": {"prepare"},
    "every_phase_needs_witnesses": set(),
}
SAFE_RULE_NAMES = {"every_phase_needs_witnesses"}


def replace_item(items: tuple, index: int, item: object) -> tuple:
    return (*items[:index], item, *items[index + 1:])


def create_proposer(phase: str, outcome: str | None = None) -> Proposer:
    return Proposer(phase, outcome, (None,) * 3, 0, False)


def set_proposer(state: State, ballot: int, proposer: Proposer) -> State:
    return state._replace(proposers=replace_item(state.proposers, ballot, proposer))


def cast_vote(state: State, ballot: int, member: int) -> State:
    proposer, register = state.proposers[ballot], state.registers[member]
    accepted = (ballot, proposer.outcome) if proposer.phase == "accept" else register.accepted
    state = state._replace(registers=replace_item(state.registers, member, Register(ballot, accepted)))
    if member == 0:
        state = state._replace(sequence=state.sequence + 1)
        proposer = proposer._replace(sequence=state.sequence)
    reply = accepted if proposer.phase == "prepare" else ()
    return set_proposer(state, ballot, proposer._replace(replies=replace_item(proposer.replies, member, reply)))


def iter_phase_ends(state: State, ballot: int, optional_phases: set[str]) -> Iterator[tuple[str, State]]:
    proposer = state.proposers[ballot]
    for quorum in QUORUMS:
        replies = [proposer.replies[member] for member in quorum]
        if None in replies:
            continue
        if proposer.phase == "prepare":
            ended = set_proposer(state, ballot, create_proposer("accept", max(replies)[1]))
        else:
            ended = set_proposer(state, ballot, create_proposer("done"))
            ended = ended._replace(outcomes=state.outcomes | {proposer.outcome})
        phase = proposer.outcome or "prepare"
        label = f"proposer {ballot} ({phase}) completes with {' '.join(MEMBERS[it] for it in quorum)}"
        if len(quorum) == 3 or 0 not in quorum:
            yield label, ended
            continue
        if not proposer.is_vote_lost:
            yield label, ended._replace(witnessed_sequence=max(state.witnessed_sequence, proposer.sequence))
        if ballot > 0 and phase in optional_phases:
            yield f"{label}, without witnesses", ended


def iter_steps(state: State, optional_phases: set[str]) -> Iterator[tuple[str, State]]:
    for ballot, proposer in enumerate(state.proposers):
        if proposer.phase == "done":
            continue
        for member, register in enumerate(state.registers):
            if proposer.replies[member] is None and ballot >= register.promise:
                label = f"proposer {ballot} ({proposer.outcome or 'prepare'}) gets the vote of {MEMBERS[member]}"
                yield label, cast_vote(state, ballot, member)
        yield from iter_phase_ends(state, ballot, optional_phases)
    if state.image is None:
        yield "an image of A is taken", state._replace(image=(state.registers[0], state.sequence))
    elif state.image != "used" and state.image[1] >= state.witnessed_sequence:
        register, sequence = state.image
        proposers = tuple(it._replace(is_vote_lost=it.sequence > sequence) for it in state.proposers)
        yield "A is restored, and confirmed by its witnesses", state._replace(
            registers=replace_item(state.registers, 0, register), image="used", proposers=proposers)


def search_states(optional_phases: set[str]) -> tuple[int, list[str] | None]:
    """Returns the number of states, and the shortest trace with two outcomes or `None`."""
    proposers = (create_proposer("accept", "activate"), create_proposer("prepare"), create_proposer("prepare"))
    # A prepare that finds no proposal aborts.
    initial_state = State((Register(0, (-1, "abort")),) * 3, 0, 0, None, proposers, frozenset())
    queue, visited_states = deque([(initial_state, ())]), {initial_state}
    while queue:
        state, trace = queue.popleft()
        for label, next_state in iter_steps(state, optional_phases):
            if len(next_state.outcomes) > 1:
                return len(visited_states), [*trace, label]
            if next_state not in visited_states:
                visited_states.add(next_state)
                queue.append((next_state, (*trace, label)))
    return len(visited_states), None


def main() -> None:
    unexpected_count = 0
    for name, optional_phases in RULES.items():
        state_count, trace = search_states(optional_phases)
        print(f"{name}: {state_count} states, {'TWO OUTCOMES' if trace else 'no violation'}")
        print("".join(f"    {line}\n" for line in trace or ()), end="", flush=True)
        unexpected_count += (trace is None) != (name in SAFE_RULE_NAMES)
    sys.exit(1 if unexpected_count else 0)


if __name__ == "__main__":
    main()
