# A receive that was rolled back overwrites a guest

Found by an independent model-run test.

## Symptom

A mirror or `snapshot receive` was delayed between the start of its receive and its open. A promotion or a lost session rolled the receive back, a guest wrote, and the receiver then overwrote that.

## Cause

The receiver opened the volume by name. The rollback displaces only the claims that exist.

## Fix

The open needs the session's own receive in the entry that has its claim (M5).

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`writes_nothing_after_rollback_that_precedes_open` in `qblock-sim/tests/client/mirror/`.
