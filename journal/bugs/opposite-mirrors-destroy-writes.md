# The two mirrors destroy the writes before a switch back

Found by an independent model-run test.

## Symptom

A volume was switched, written and demoted again before the first reverse cycle. When the cycles of both directions overlapped, both sites ended with the content from before the switch. No command was forced.

## Cause

A cycle checked one entry for a divergence, and planned its receive from a later one. A demoted volume stayed a source after its switch.

## Fix

Terms order the sites (M1), a volume is handed over once (M2), and the receive is a compare-and-swap (M3).

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`tests/bugs/mirror/opposite_mirrors_destroy_writes.py`, and `refuses_receive_that_was_planned_before_switch` in `qblock-sim/tests/client/mirror/`.
