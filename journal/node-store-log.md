# The node store's log, table and compaction

Problem: an accept must take effect in memory in the same synchronous step as the ballot check, cost
one sync, and keep its predecessor until the commit (R11). Compaction must work on a full disk (R14)
without writing every patch twice. Unless a figure says "measured", it is reasoning.

## What the log records

| Option | Consequence |
| --- | --- |
| Operations (accept, commit), replayed through the protocol code | Compaction is incremental, so the table is partly ahead of the log's tail. Every operation would need a rule for meeting its own future, and a join can lower a ballot. |
| Results: row images, pending versions, patch pages | Replay is idempotent, and appending and recovery share one function. **Chosen.** |

A row's 64 bytes of checksums are not in memory, so a patch logs only the changed ones. A first
draft had the commit entry refer to the checksums in its pending entry. That fails when the pending
entry is already truncated and an older change of the same row is still replayed: the old checksum
wins. The commit now repeats them.

A mutation edits a copy of the key's entry, and one function derives log entries, counters and freed
slots from the difference. That is why only one function frees payload (R12).

## Old pending entries

They must not pin the log. Moving a pending patch to a slot needs space, so compaction appends
pending entries again instead, and they are limited to 3/16 of the log. Above 1/8 a patch is refused
and the whole block is requested. The node's journal records use the same mechanism, which also
orders fences with accepts and puts them under rollback detection.

Staged content stays in memory. R1 needs payload to be durable only at the accept, and a stage on
disk would need its own recovery and cleanup. The cost: the payload write starts at the accept.

## Bytes written

Measured with the store's counters on the in-memory disk, one run each: quota 2 GiB, 27,800 blocks
(85%), 8 writes per sync, 100,000 whole blocks or 300,000 patches. "Skewed" draws the page rank
log-uniformly, close to Zipf 1. These are bytes, not speed. Per client byte:

| Workload | Log | Slots | Table | Log and table if every expiring row is written |
| --- | --- | --- | --- | --- |
| 64 KiB uniform | 0.008 | 1.000 | 0.003 | 0.008, 0.003 |
| 4 KiB uniform | 1.158 | 0.987 | 0.062 | 1.128, 0.321 |
| 4 KiB skewed | 1.163 | 0.561 | 0.027 | 1.128, 0.261 |

- Appending a row again unless 12 rows of its page changed cuts table writes 5 to 10 times, for 3%
  more log. It relies on a budget of dirty rows that is comparable to the table, so expect no gain on
  a 4 TB node under uniform writes: there each write costs a table page read and write.
- Writing only the pages that depend on the truncated eighth saves 44% of slot writes under skew.
- A row keeps its index for the key's lifetime. Indexing rows by slot would save 4 bytes of memory
  per copy, but dirty two random table pages per overwrite.
- Pre-writing added 1.01 bytes per byte during the first fill. It is skipped while a reservation
  waits, so that it does not limit a fast fill.

## Crash ordering

Recovery verifies the blocks of frames without a later proof of their sync. A slot must therefore
not be reused or patched when its release is merely durable: recovery could verify the slot's earlier
write, find other pages, and discard acknowledged frames. Reuse and compaction wait for the proof,
which under load is the next frame.

Syncs of one file never overlap. An error is reported to one sync, so a concurrent one could succeed
and be acknowledged first. The next frame's writes still overlap the sync. Most frames now use
durable writes instead: see `write-path.md`.

Each guard was removed once, and the random crash test was run on seeds from 0 (measured):

| Removed | First failing seed |
| --- | --- |
| Verification of unproven blocks | 1 |
| Table sync before truncation | 1 |
| Proof before a patch write; before a row write | 3; 13 |
| Open count check | 9 |
| Proof before slot reuse | 127 |
| Snapshot waits for earlier frames | 129 |
| Pin of a slot with I/O in flight | None in 400; a directed test now fails |

## Faults found

- A patch proves that its base is committed, but did not mark a base that was already in the row.
- After log damage the table has rows with sequences above the log's end. They were reported as
  damage at every later open. The first frame now skips past them.
- File growth ignored reservations that were still waiting, so two large ones could wait forever
  (found by reading).

After these fixes the crash test (8 faults per seed) and the corruption test passed 20,000 seeds
each.
