# The purge and the confirmation of rows handle groups in series

Found by an independent model-run test at the default group count.

## Symptom

Three nodes with 65,536 groups were 91% full. A guest wrote 32 scattered blocks and trimmed them, over and over. The tombstones accumulated until writes got `ENOSPC`.

## Cause

Nearly every tombstone had a group of its own, and background work took round trips for each group, one after the other.

| Work | Before | Now |
| --- | --- | --- |
| Purge | Six round trips and their syncs for each group | Each step runs for up to 512 groups at once. One `PushState` for each partner carries all new epochs |
| Parents of a clone's tombstones | Read for each group | Read for all groups of a map update |
| Confirmation of rows (R16) | 128 calls in series had one timeout of 1 or 5 s, after which all results were discarded. From a round trip of 40 ms on, it never ended | Each call has the timeout, and its result is kept. A call covers 4,096 empty groups |
| Listings of groups that differ, for repair and for that confirmation | One round trip for each group | Up to 64 at once |
| Check of surplus copies for discarded blocks (R21) | The same | The same |

A confirmation also left a result for every empty group, which each later digest round examined. Empty groups that are equal now leave none.

## Fix

`batches.rs` bounds concurrent calls by the entries that they cover, because a group can hold one entry or a million. Large groups still go one at a time, so no thread has a longer step than before.
The messages are unchanged, so the fix needs no cluster version and also works beside 0.3.0. Calls to one partner share packets and syncs. A method with many groups in one message would only save their headers.

A confirmation still names every group of the node, at five bytes for an empty one. It needs evidence that the partner votes in each of them.

## Test

`sim/node many_groups` has three scenarios with 65,536 groups, and `tests/bugs/background/purge_handles_groups_in_series.py` uses real processes.
