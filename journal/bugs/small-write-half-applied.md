# Small write half applied

Found by an independent model-run test of 965defd.

## Symptom

With one member full and one silent, an 8 KiB write across two blocks was half applied and got `EIO` after 60 s.

## Cause

A patch skipped both credits and staging while all three members looked healthy. A silent member looks healthy until a call
times out, and the full member lacked the base of one block, so that block had space on one member only.

## Fix

A patch does without a reservation only if all three members have accepted its base in the current group epoch. The version
cache records that when the last reply arrives.

A directed test then showed the same result with credits: those of the silent member counted, although the third member was
known to be full. Such a write is now staged.

The first version of that rule also staged for a member of unknown fullness, and the second for one that had been low on space before
an idle period. Both queued reservations on a paused member, which refused 72 of them. `Low` now expires like `Free`.

## A member that stops during the write

A and B have reserved, C cannot store a block, and A stops before it replies to the accept. We had argued that nothing could fix this, because the gateway cannot
know whether A accepted. An independent model-run test then showed it with a clean stop: 8 to 105 of 256 writes got `EIO`.

The argument overlooked the two phases of R15. If C refuses a block whose base it may lack, all members first only persist that stripe, and no stripe asks for a vote
until that has a majority. If A stops before, nothing was accepted, and the write gets `ENOSPC`. If it stops later, the payload is on two nodes, and C votes
without it (R1). An overwrite of an unconfirmed base now waits up to 20 ms for the reservation on C, as new blocks do.

| Option | Result |
| --- | --- |
| A stopping node serves the accepts of its reservations | Not built: it covers neither a kill nor a pause |
| The write completes from the recovery reserve | It already did. A node above a lowered quota has none |
| Persist first whenever C has not replied within 20 ms | Writes took two syncs for a paused or slow member with free space. It now applies only if C is known to be full |

A member that is slow or silent, and not known to be full, counts as absent. The stop of another one is then a second fault, and can give `EIO`.

The simulator's history check took the request to persist for the first accept, and rejected a write that was repeated after a snapshot. It now counts from the first request for a vote.
Two mutants of R15 needed other tests, because writes that a full member refuses no longer depend on its pending limit.

## The approved stop

`maintenance check` approved that stop, after which the overwrites got `ENOSPC`. It now fails if a remaining member of the host's groups has a repair backlog above its available space. It first waits
up to 20 s for a restarted member to compare its copies. The backlog is not divided by group, so the check can also refuse a harmless stop. `clean_stop_fails_write_lacking_space.py`
now requires the refusal, which failed before the change, and then stops the node anyway.

## Test

`tests/bugs/history/small_write_half_applied.py` and `clean_stop_fails_write_lacking_space.py`. In the simulator, `partial_writes::refuses_patches_*` and
`applies_all_or_none_of_write_if_member_stops_at_any_step_and_full_member_lacks_one_block`.
`writes_block_that_full_member_refuses_in_one_synced_round_trip` is the expected failure for the second sync.

## Cost

The first patch of a block in an attachment or group epoch, and one that overtakes the third member's reply, takes a credit, or a round trip
without a sync. While one member is full, every other write of its groups takes that round trip, and one that it refuses takes two syncs. Not measured.
