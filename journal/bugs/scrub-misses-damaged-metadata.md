# The scrub and fsck miss damaged metadata

Found by an independent model-run test of the core. 965defd has it too.

## Symptom

One sector was damaged on each of two nodes, with scrub passes and a clean `fsck` after each. After the next restart both were new
incarnations, and no group had a majority.

## Cause

Only a start read the rows of tombstones, the row map and the journal's snapshot. A verification of a payload took its row from the table cache.

## Fix

- The scrub and a verified listing advance one cursor over the table pages with used rows, in proportion to the entries that they verify.
  It survives a restart. Reading the page of each verified key was rejected: it misses the rows of surplus and cached copies, and costs a read per tombstone.
- A damaged page that is cached is rewritten from the cache, which keeps its checksums. Otherwise the row restorer logs its rows again.
- Each verification of the log also reads the row map and the journal's snapshot. Both are rewritten from memory.

## Test

`tests/bugs/history/scrub_misses_damaged_metadata.py`, with and without `--fsck`; the `damage::*_when_verified` tests in `crates/qblock-store/tests/store/`.

## Cost

A read of 4 KiB per page of up to 24 rows, up to twice per pass. A pass verifies at most 16 rows per required entry, so a node whose
copies are nearly all surplus or cached needs several passes.
