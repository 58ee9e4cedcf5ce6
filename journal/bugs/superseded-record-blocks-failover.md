# A migrated TCP guest's old record refuses its replacement

Found by an independent model-run test of earlier fixes.

## Symptom and cause

A regression of [protecting an idle TCP guest during a transfer](transfer-unprotects-idle-tcp-guest.md). That guest migrated from a restarted gateway and only read.
Its superseded record still excludes other writers, so after a failover its replacement gets `EPERM`.

## Fix

Once the transfer's destination has opened the volume, the guest can have left. The superseded record then excludes other writers only while
a running session of the destination has the volume open, because the guest runs on one of the two. A transfer to the record's own gateway, which is how
a failed migration is withdrawn, restores the exclusion.

## Cost

Between a migration's failure and its withdrawal, a second guest can take the volume from the idle one, as in 0.2.0. The idle guest is then displaced and overwrites nothing.
The controllers see the same events in that case as in the failover.

## Test

`tests/bugs/clients/superseded_record_blocks_failover.py`, and `transfer_unprotects_idle_tcp_guest.py` with `--open` and `--withdraw`.
