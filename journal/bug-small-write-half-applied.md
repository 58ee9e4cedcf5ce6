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

## What remains

If A and B have reserved, C cannot store the block even in its reserve, and A falls silent before it replies to the accept, the write gets
`EIO`. The gateway cannot tell that from an accept whose reply was lost, so it cannot report that nothing changed. Requiring three
reservations would refuse the overwrites that promise 4 keeps. The same holds if A falls silent before the gateway has learned that C is full.

An independent model-run test showed it with a clean stop of A under load: `tests/bugs/history/clean_stop_fails_write_lacking_space.py`, an expected failure.
The argument does not cover that case. A node that gets SIGTERM could refuse new reservations and serve the accepts of its earlier ones before it exits; that was not built.

## Test

`tests/bugs/history/small_write_half_applied.py`, and both `partial_writes::refuses_patches_*` in the simulator.

## Cost

The first patch of a block in an attachment or group epoch, and one that overtakes the third member's reply, takes a credit, or a round trip
without a sync. While one member is full, every other write of its groups takes that round trip. Not measured.
