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

## A forced command must outlast the next write

The first version only raised the attach epoch on a revert or a forced detach. A running gateway then attached
again with its next write. So a forced detach did nothing to a busy guest, and after a forced revert the guest
wrote its cached filesystem state over the reverted content. The docs listed this as a limit; it was a fault.
The options were compared by reasoning.

| Option | Result |
| --- | --- |
| Close the NBD connections | QEMU reconnects and resends, so nothing changes |
| Refuse a handle's writes after any unclean end of its attachment | A guest whose gateway lost the controllers for 4 s during a snapshot could never be resumed |
| Refuse every handle opened before the command | Right for a revert. After a forced detach it also refuses the guest that waits on another gateway |
| Record the epochs of the last revert and the last forced detach; the second applies only to a client that never released its attachment (chosen) | Two bytes per catalog entry, and one lookup per write |

The nodes also learned the new epoch only from their next heartbeat. A holder that was cut off from the
controllers could write to the sealed layer for up to a second after `snapshot create` had returned. A revert,
and a snapshot or detach of a volume with an unclean mark, now push the entry to all nodes that are up first.
A clean seal needs no push, because the holder has drained and given up its epoch.

Opening a volume still fences a silent holder even if the client only reads. NBD does not tell the server
whether a client will write, and without the fence a restarted guest could see a dead write appear (R5).
The cost is an `EIO` on a holder that has lost the controllers, never a wrong result.
