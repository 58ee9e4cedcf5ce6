#!/usr/bin/env python3
"""Exhaustive model of the register that decides one replica set change, with one restored member.

A and B remain, and C leaves. Proposer 0 is the joining node, which activates under ballot 0. Proposers 1 and 2
run both phases, and abort unless they find an accepted outcome. The machine of A or of C is restored up to twice.

recovery_model.py checks how positions are stored, so a certificate is one step here. A complete one
with two votes makes every later restore to before the member's vote detected, and is refused if that vote is
already lost. An incomplete one does neither. The search fails if two outcomes are published.

A certificate that the joining node stores instead of the witnesses detects no restore by itself. It only keeps the
restored member from being compared by that node or the other voter, and until then its votes are *uncompared*.

A read that needs a write-back or resolution stores its result on A and C only. The search also fails if such a
read and the activation both happen without a restore, because B and the joining node then undo the read.
After a published abort, that is the same as two outcomes.

Not modelled: the blocks themselves, and liveness.

Usage: change_model.py [RULE_SET...]
The exit status is 0 if exactly the rule sets in SAFE_RULE_NAMES have no violation.
"""
import sys
from collections import deque, namedtuple
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

MEMBERS = "ABC"
VOTERS = (0, 1)
QUORUMS = (*combinations(range(3), 2), (0, 1, 2))
MAX_RESTORE_COUNT = 2
LOST_SEQUENCE = 1000

Register = namedtuple("Register", "promise accepted has_promised_activation")
# `replies` holds each member's accepted proposal, or `None`. `sequence` is the restored member's position at its vote.
Proposer = namedtuple("Proposer", "phase outcome replies sequence is_vote_lost is_vote_refused")
# `image` is `None`, or the restored member's register and sequence.
# `joined_sequence` is its position on the joining node, or `LOST_SEQUENCE` once that shows a restore.
State = namedtuple("State", "registers sequence witnessed_sequence image restore_count proposers outcomes has_read "
                            "joined_sequence is_compared")


class Rules(NamedTuple):
    # The phases of proposers 1 and 2 that may always end with an incomplete certificate.
    optional_phases: tuple[str, ...] = ()
    # Whether A and C serve reads once both have promised a higher ballot and neither has accepted the activation.
    reads_without_outcome: bool = False
    # The quorums that may end the prepare of proposer 0, which has no prepare if there are none.
    activation_quorums: tuple[tuple[int, ...], ...] = ()
    # Whether the certificate of a prepare or an abort may be incomplete once a voter has promised a higher ballot.
    voter_aborts: bool = False
    # Whether that excludes a voter that has promised ballot 0 before.
    promise_prevents_abort: bool = True
    # Whether a member promises ballot 0 only in the start in which the change began.
    needs_same_start: bool = True
    # Whether the joining node may store the positions of the leaving member and a voter instead of their witnesses.
    joining_node_certifies: bool = False
    # The members whose uncompared vote counts in no certificate of two, unless a voter aborts.
    compared_members: tuple[int, ...] = ()


PROMISE_RULES = Rules(activation_quorums=(VOTERS,), voter_aborts=True)
CURRENT_RULES = PROMISE_RULES._replace(joining_node_certifies=True, compared_members=(0, 1, 2))
RULES = {
    "every_abort_without_witnesses": Rules(("prepare", "abort", "activate")),
    "activation_needs_witnesses": Rules(("prepare", "abort")),
    "every_outcome_needs_witnesses": Rules(("prepare",)),
    "every_phase_needs_witnesses": Rules(),
    "reads_without_outcome": Rules(reads_without_outcome=True),
    "promises_of_both_voters": PROMISE_RULES,
    "activation_without_promises": PROMISE_RULES._replace(activation_quorums=()),
    "promises_of_any_majority": PROMISE_RULES._replace(activation_quorums=QUORUMS),
    "third_promise_replaces_positions": PROMISE_RULES._replace(activation_quorums=(VOTERS, (0, 1, 2))),
    "abort_after_promise": PROMISE_RULES._replace(promise_prevents_abort=False),
    "promise_after_restart": PROMISE_RULES._replace(needs_same_start=False),
    "current_rules": CURRENT_RULES,
    "uncompared_voter_counts": CURRENT_RULES._replace(compared_members=(2,)),
    "uncompared_leaving_member_counts": CURRENT_RULES._replace(compared_members=VOTERS),
}
SAFE_RULE_NAMES = {"every_phase_needs_witnesses", "promises_of_both_voters", "current_rules"}


def replace_item(items: tuple, index: int, item: object) -> tuple:
    return (*items[:index], item, *items[index + 1:])


def create_proposer(phase: str, outcome: str | None = None) -> Proposer:
    return Proposer(phase, outcome, (None,) * 3, 0, False, False)


def set_proposer(state: State, ballot: int, proposer: Proposer) -> State:
    return state._replace(proposers=replace_item(state.proposers, ballot, proposer))


class Search:
    def __init__(self, rules: Rules, restored: int) -> None:
        self.rules, self.restored = rules, restored

    def may_vote(self, state: State, ballot: int, member: int) -> bool:
        register = state.registers[member]
        is_late_promise = (self.rules.voter_aborts and self.rules.needs_same_start and ballot == 0
                           and member == self.restored and state.restore_count > 0
                           and not register.has_promised_activation)
        return state.proposers[ballot].replies[member] is None and ballot >= register.promise and not is_late_promise

    def cast_vote(self, state: State, ballot: int, member: int) -> State:
        proposer, register = state.proposers[ballot], state.registers[member]
        accepted = (ballot, proposer.outcome) if proposer.phase == "accept" else register.accepted
        register = Register(ballot, accepted, register.has_promised_activation or ballot == 0)
        state = state._replace(registers=replace_item(state.registers, member, register))
        if member == self.restored:
            state = state._replace(sequence=state.sequence + 1)
            is_uncompared = (not state.is_compared and member in self.rules.compared_members
                             and (member not in VOTERS or register.has_promised_activation))
            proposer = proposer._replace(sequence=state.sequence, is_vote_refused=is_uncompared)
        reply = accepted if proposer.phase == "prepare" else ()
        return set_proposer(state, ballot, proposer._replace(replies=replace_item(proposer.replies, member, reply)))

    def is_activation_excluded(self, state: State) -> bool:
        return self.rules.voter_aborts and any(
            register.promise > 0 and not (register.has_promised_activation and self.rules.promise_prevents_abort)
            for register in state.registers[:len(VOTERS)])

    def iter_phase_ends(self, state: State, ballot: int) -> Iterator[tuple[str, State]]:
        proposer = state.proposers[ballot]
        phase = proposer.outcome or "prepare"
        for quorum in self.rules.activation_quorums if (ballot, phase) == (0, "prepare") else QUORUMS:
            replies = [proposer.replies[member] for member in quorum]
            if None in replies:
                continue
            if phase == "prepare":
                outcome = max(replies)[1] if ballot > 0 else "activate"
                ended = set_proposer(state, ballot, create_proposer("accept", outcome))
            else:
                ended = set_proposer(state, ballot, create_proposer("done"))
                ended = ended._replace(outcomes=state.outcomes | {proposer.outcome})
            label = f"proposer {ballot} ({phase}) completes with {' '.join(MEMBERS[it] for it in quorum)}"
            if len(quorum) == 3 or self.restored not in quorum:
                yield label, ended
                continue
            if not proposer.is_vote_lost and not proposer.is_vote_refused:
                yield label, ended._replace(witnessed_sequence=max(state.witnessed_sequence, proposer.sequence))
            # A node that has yet to compare a later start still stores the position of a lost vote.
            if self.rules.joining_node_certifies and ballot > 0 and quorum != VOTERS and not proposer.is_vote_refused:
                sequence = LOST_SEQUENCE if proposer.is_vote_lost else max(state.joined_sequence, proposer.sequence)
                yield f"{label}, on the joining node", ended._replace(joined_sequence=sequence)
            if ballot > 0 and (phase in self.rules.optional_phases
                               or phase != "activate" and self.is_activation_excluded(state)):
                yield f"{label}, without witnesses", ended

    def iter_steps(self, state: State) -> Iterator[tuple[str, State]]:
        for ballot, proposer in enumerate(state.proposers):
            if proposer.phase == "done":
                continue
            for member, name in enumerate(MEMBERS):
                if self.may_vote(state, ballot, member):
                    label = f"proposer {ballot} ({proposer.outcome or 'prepare'}) gets the vote of {name}"
                    yield label, self.cast_vote(state, ballot, member)
            yield from self.iter_phase_ends(state, ballot)
        if self.rules.reads_without_outcome and all(
                register.promise > 0 and register.accepted[1] != "activate" for register in state.registers[::2]):
            yield "a read writes its result back to A and C", state._replace(has_read=True)
        name = MEMBERS[self.restored]
        if state.image is None and state.restore_count < MAX_RESTORE_COUNT:
            yield f"an image of {name} is taken", state._replace(image=(state.registers[self.restored], state.sequence))
        elif state.image is not None and state.image[1] >= state.witnessed_sequence:
            register, sequence = state.image
            proposers = tuple(it._replace(is_vote_lost=it.is_vote_lost or it.sequence > sequence)
                              for it in state.proposers)
            yield f"{name} is restored, and confirmed by its witnesses", state._replace(
                registers=replace_item(state.registers, self.restored, register), image=None,
                restore_count=state.restore_count + 1, proposers=proposers,
                joined_sequence=LOST_SEQUENCE if state.joined_sequence > sequence else state.joined_sequence,
                is_compared=not self.rules.joining_node_certifies)
        if not state.is_compared and state.joined_sequence != LOST_SEQUENCE:
            proposers = tuple(it._replace(is_vote_refused=it.is_vote_refused or it.is_vote_lost)
                              for it in state.proposers)
            yield f"the joining node compares the log of {name}", state._replace(is_compared=True, proposers=proposers)

    def search_states(self) -> tuple[int, list[str] | None]:
        """Returns the number of states, and the shortest trace with a violation or `None`."""
        joining = create_proposer("prepare") if self.rules.activation_quorums else create_proposer("accept", "activate")
        proposers = (joining, create_proposer("prepare"), create_proposer("prepare"))
        # A prepare that finds no proposal aborts.
        initial_state = State((Register(0, (-1, "abort"), False),) * 3, 0, 0, None, 0, proposers, frozenset(), False,
                              0, True)
        queue, visited_states = deque([(initial_state, ())]), {initial_state}
        while queue:
            state, trace = queue.popleft()
            for label, next_state in self.iter_steps(state):
                if violation := find_violation(next_state):
                    return len(visited_states), [*trace, label, violation]
                if next_state not in visited_states:
                    visited_states.add(next_state)
                    queue.append((next_state, (*trace, label)))
        return len(visited_states), None


def find_violation(state: State) -> str | None:
    if len(state.outcomes) > 1:
        return "TWO OUTCOMES"
    if state.has_read and "activate" in state.outcomes and state.restore_count == 0:
        return "READ UNDONE WITHOUT A RESTORE"
    return None


def main() -> None:
    unexpected_count = 0
    for name in sys.argv[1:] or RULES:
        rules = RULES[name]
        for restored in (0, 2):
            state_count, trace = Search(rules, restored).search_states()
            print(f"{name}, restores of {MEMBERS[restored]}: {state_count} states, "
                  f"{trace.pop() if trace else 'no violation'}")
            print("".join(f"    {line}\n" for line in trace or ()), end="", flush=True)
            if trace:
                break
        unexpected_count += (trace is None) != (name in SAFE_RULE_NAMES)
    sys.exit(1 if unexpected_count else 0)


if __name__ == "__main__":
    main()
