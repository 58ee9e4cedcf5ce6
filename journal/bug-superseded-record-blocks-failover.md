# A migrated TCP guest's old record refuses its replacement

Found by an independent model-run test of earlier fixes.

## Symptom and cause

A regression of [protecting an idle TCP guest during a transfer](bug-transfer-unprotects-idle-tcp-guest.md). That guest migrated from a restarted gateway and only read.
Its superseded record still excludes other writers, so after a failover its replacement gets `EPERM`.

## Fix

Open; none was attempted. The earlier fix stays, because without it a second guest could write.

## Test

`tests/bugs/clients/superseded_record_blocks_failover.py`, an expected failure.
