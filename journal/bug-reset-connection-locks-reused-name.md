# A killed remote reader makes a reused name unreadable

Found by an independent model-run test of the fixes for stale guests.

## Symptom and cause

A regression of the [fix for reset guests](bug-reset-guest-reads-replaced-volume.md). `add_silent_client` keeps each reset client without a time limit.
After a backup is killed, every later snapshot of that name gives `EIO` to its address.

## Fix

Open; none was attempted. The earlier fix stays, because it prevents a wrong read.

## Test

`tests/bugs/clients/reset_connection_locks_reused_name.py`, an expected failure.
