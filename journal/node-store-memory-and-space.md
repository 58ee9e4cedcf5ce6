# The node store's index and file space

Problem: 32 bytes of memory per copy, listings by group and by volume, and files that follow the
quota down as well as up. Unless a figure says "measured", it is reasoning.

## Index

This section describes the first index. `large-node.md` has its successor and 60 million copies.

A full `BlockState` has two ballots and a version, 60 bytes before flags. Nearly every entry is
accepted under its version's own ballot and has no higher promise, so the index keeps 25 bytes and a
side table holds the exceptions. Each layer of a stripe is one exact-size allocation in a B-tree per
group. An array of 16 would charge a stripe with one block 400 bytes.

Measured resident memory of the process with glibc, one run each: tombstone entries in full stripes
(the same size in memory as payload entries), 330 groups, quota 4 TiB.

| Entries | After inserting | After a restart | Peak in the restart |
| --- | --- | --- | --- |
| 6 million | 264 MB | 226 MB | 354 MB |
| 18 million | 640 MB | 568 MB | 868 MB |
| Per added entry | 31.3 B | 28.5 B | 42.8 B |

Not measured: 60 million entries, and the restart time. Sparse stripes cost more per entry, and a
cached or renewed surplus copy also has an item of about 35 bytes in the demotion queue. A surplus
group is one item, however many entries it has.

The first restart of 6 million entries took 525 MB, with a peak of 882 MB.

| Guess | Change | Result |
| --- | --- | --- |
| Fragmentation by one growing vector per group | One vector, sorted and shrunk | 457 MB. After the real fix it only lowers the peak, from 397 to 354 MB. Kept. |
| Freed aligned read buffers are not reused | Smaller reads; a fixed `mmap` threshold | No change |
| Printed the sizes: replay rebuilt 1.16 million dirty rows | A compaction pass stops at the rows that existed when it began | 226 MB |

The pass had followed newly inserted rows and rarely reached its truncation. The limit on dirty rows
held in memory, but not in the log.

## Lowering the quota

| Option | Consequence |
| --- | --- |
| Punch holes in free slots | Moves no data. But only allocated space may be reserved, so the set of holes must survive a crash, and the file length never falls. |
| Allocate the lowest slot, move blocks down, truncate | One number describes the allocation. A move is a rewrite of the same version, which repair needs anyway. **Chosen.** |

The cost is a read and a write per moved block, and a scan of the index, one group at a time, because
no map leads from a slot to its key. While use exceeds the new quota, overwrites are admitted against
the file's length, so they do not fail.

## Rows for tombstones

A discard turns a row with a slot into one without, and a refill elsewhere needs a new row. Letting
the table take space from the slots would make it depend on shrinking the data file. Two rows per
slot is the most that keeps metadata within 1% of 4 GiB. When they run out, new keys are refused
until a purge; overwrites, discards of stored blocks and deletion continue.
