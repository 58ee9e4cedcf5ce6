# Proving that the table matches the log

## Problem

Simulator seed 2140014300 restored a node from files that had been copied while it ran. The log was current, and so was the table's first page, which
has the checkpoint. The later pages were older. Every row had a valid checksum, so the node voted without a record that it had accepted. No peer can detect that,
because the node's log position was current.

## Options

| Option | Result |
| --- | --- |
| A checkpoint in each table page | Compaction writes only dirty pages, so an old checkpoint is normal. It would need a durable checkpoint per page: 20 MB for a table of 21 GiB |
| The index's repair digest in each frame | It exists, but omits `prepared`, the slot and cached copies. A lost promise would pass |
| A digest at the checkpoint only | Compaction writes rows that are newer than the tail, so the table never equals the state at any checkpoint |
| **A digest of all rows in each frame** | Chosen. Recovery compares it with the table after the replay, which is the only state that both sides define |

Pending versions need no digest, because only the log holds them. The pages' checksums are left out: they are not in memory, and a row with the right record and slot
has the right checksums or fails its read.

## Format

The digest is the first 8 bytes of a frame's body, and a bit of the length says so. Frames of formats 2 and 3 therefore stay valid, and the upgrade is one superblock update.
A log entry would have taken a sequence number, which proofs count. The first start after the upgrade cannot check anything, and writes the digest of what it found.

## Cost

Two XXH3 hashes of 92 bytes for each changed row, and one per row at a start. Neither was timed by itself.

## Test

`reports_damage_if_only_later_pages_of_table_are_older_than_log` reports an intact store without the comparison. The random restores now take the table's parts in any order of time.
