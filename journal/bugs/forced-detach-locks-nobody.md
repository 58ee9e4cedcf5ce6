# Forced detach locks nobody

Found by an independent model-run test of 965defd.

## Symptom

`volume detach --force` succeeds and locks the wrong gateway, and the guest keeps writing.

## Cause

Without a holder, `force_detach` guessed: it locked the silent gateways, or nobody if a lock already existed.

## Fix

It locks the holder, else the session whose open record is marked as `Writer`, else every gateway that has the volume open.
`volume unlock` made a similar guess, and ended the records of all silent gateways. If some gateways are locked or
displaced, it now ends only theirs.

## Test

`tests/bugs/clients/forced_detach_locks_nobody.py`, and `keeps_record_of_unlocked_gateway_when_lock_of_another_is_lifted`
in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

If no client has written, a forced detach also locks gateways that only read.
