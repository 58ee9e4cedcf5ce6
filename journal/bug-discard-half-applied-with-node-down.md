# Discard half applied with node down

Found by an independent model-run test of 965defd.

## Symptom

With one of three full nodes down, after a snapshot's deletion, a discard of 8 MiB was half applied and got `EIO`.

## Cause

A refused discard was divided, on the assumption that each part returns its rows. The rows of an absent member do not return.

## Fix

Before the first part, the client asks every member for a vote, and divides the discard only if all reply. Otherwise the request fits as a whole, or gets `ENOSPC`.

## What remains

A member that stops between two parts still leaves the discard half applied, with `EIO`. An independent model-run test showed it:
`tests/bugs/history/divided_trim_half_applied.py`, an expected failure. Never dividing would refuse large discards on every full cluster, and a longer wait only postpones the error.
A fix needs [a tombstone that takes over the row of the key that it replaces](bug-overwrites-refused-with-node-down.md); that was not built.

## Test

`tests/bugs/pressure/discard_half_applied_with_node_down.py`, and `partial_writes::applies_all_or_none_of_discard_*` with a killed and a paused member.

## Cost

One round trip per refused attempt, or a call timeout if a member is silent. [The shortage itself](bug-overwrites-refused-with-node-down.md) is another bug.
