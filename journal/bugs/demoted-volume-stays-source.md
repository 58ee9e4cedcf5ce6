# A demoted volume stays a source for good

Found by an independent model-run test.

## Symptom

After a switch, the mirror from the former source undid a revert, recreated a deleted volume with earlier content, left a third site `synchronized`, and advised a resync of the only current copy.

## Cause

Nothing recorded that the demoted volume had a successor, or that the successor was promoted.

## Fix

The source records one successor (M2), and terms order the sites (M1). A third site's cycles fail until it mirrors the new source (M7).

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`tests/bugs/mirror/demoted_source_overwrites_later_content.py`, and `switches.rs` in `qblock-sim/tests/client/mirror/`.
