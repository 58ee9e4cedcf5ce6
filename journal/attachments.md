# Attachments, hand-over and the unclean mark

## Problem

One session writes a volume at a time. Its epoch may end only after it has drained, or else uncleanly (R5).
Gateways have no listener, and every message can be duplicated much later. The options below were compared
by reasoning; the tests in `crates/qblock-controller/tests/controller/attachment.rs` cover the chosen ones.

## Attach is a compare-and-swap

"A gateway with the holder's name may attach at once" fails on a delayed request of the *old* process, which
would take the volume from the restarted one. With the expected epoch in the request, that duplicate is
outdated. Each new holder raises the epoch, so the log needs no separate takeover command.

The name alone also lets two running processes with one certificate take the volume from each other forever.
The holder is therefore replaced at once only if its connection is closed.

## The holder decides whether the volume is open

The first design refused an attach while the holder's polls arrived. It had two faults. A client that closes
on one gateway and opens on another races with the detach, and gets a spurious `EPERM`. And an attach whose
reply was lost leaves a live holder that never detaches. A delay before the refusal hides the first fault
only. Now the leader asks through the long poll, and the holder detaches or declines. No timer is involved
unless the holder is silent.

## A seal consumes the epoch

A message that only says "I have drained" is unsafe: if the leader changes, the holder resumes under the same
epoch, and a duplicate of that message later authorizes a clean seal with writes in flight. Detach followed
by attach is safe, but lets another gateway take the volume in between. `RenewAttachment` detaches, takes
the waiting snapshots and attaches in one log entry, and raises the epoch even if no snapshot waits.

## Clearing the unclean mark

| Option | Leader's work for 3,000 marked volumes and 65,536 groups |
| --- | --- |
| Track each pair of volume and group | 600 million member checks, and reports that list volumes |
| One revision per group member (chosen) | 200,000 member checks per round of reports, in 2.6 MB |

A member reports that it has no pending record below any mark of the state at revision R. The leader takes
the minimum over the three members of one group epoch, then over all groups, and clears the marks set at or
before it. A mark that is raised again gets a later revision, which gives the required compare-and-swap.
The cost: one unresolvable record delays the clearing of all later marks, as a member that is down does in
either option.
