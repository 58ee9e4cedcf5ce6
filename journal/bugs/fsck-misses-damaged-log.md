# Fsck misses damaged log

Found by an independent model-run test of 965defd.

## Symptom

With a patch damaged in the logs of all three members, `fsck` was clean, and the next restart lost the write.

## Cause

A running node serves logged patches from memory, and only a start read the log.

## Fix

A verified listing and, at least hourly, the scrub read the written frames. If a sector is invalid or unreadable, compaction moves
the tail past it, which rewrites its contents from memory. `fsck` also compares a hash of each member's copy, and fails if they differ.

## Test

`damage::rewrites_damaged_log_from_memory_when_verified` in `crates/qblock-store/tests/store/`;
`tests/bugs/recovery/fsck_misses_damaged_log.py`.

## Cost

Up to a twentieth of the time of an `fsck` goes to reading the log. A run within 20 times the duration of the last check skips it.
