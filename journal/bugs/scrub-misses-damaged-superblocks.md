# The scrub and `fsck` miss damaged superblocks

Found by an independent model-run test of earlier fixes.

## Symptom and cause

`verify_log` read no superblock. On idle nodes, both copies were damaged in turn with a clean `fsck` after each, and reads gave `EIO` after a restart.

A comparison with what a start reads found a second gap: the log's free space. Recovery cannot distinguish a wholly invalid page after the last frame from a
damaged frame, so that node became a new incarnation.

## Fix

`verify_log` reads both superblock copies and rewrites only a damaged one, so that a power loss during the repair leaves the other. It also reads the
log's free space and formats what is damaged. Frames that would reach that range wait for the write.

Cost: each verification reads the whole log instead of its used part, at most hourly for the scrub and within a twentieth of the time of an `fsck`.

## Other durable files

| File | Why it needs no scrub |
| --- | --- |
| `owner.toml` | A start replaces a damaged one |
| The witness file | Each vote rewrites it, and a start accepts a damaged one |
| Free rows and slots, the inactive journal snapshot | Recovery does not use their content |
| Surplus and cached payloads | No promise depends on them; a read verifies them |

A controller still verifies `raft.redb` only at its start, and then rejoins without a damaged one. Damage on a majority needs `controller rebuild`.

## A suspicion that was wrong

A review suspected that `verify_metadata` writes a snapshot with queued journal changes, which the next record would then repeat.
`wait_for_space` returns only with an empty queue, and no await separates that check from `write_snapshot` on the node's single thread.

## Test

`tests/bugs/history/scrub_misses_damaged_superblocks.py`; `damage::rewrites_damaged_superblock_copies_when_verified` and
`damage::formats_damaged_free_log_pages_when_verified_during_writes` in `crates/qblock-store/tests/store/`.
The script first slept for a scrub interval after each fault. That version passed with the fix; it now waits for each repair.
