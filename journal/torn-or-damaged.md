# Torn or damaged

Problem: format 1 discarded a last frame that failed its CRC, or whose block failed its checksums, as a
torn write. If two members had acknowledged the write and one bit of one copy flipped before a crash of
all processes, that member came back with the old version, and the old version then won the majority.
Witnesses could not help, since they had crashed too. The simulator had reached such schedules all along,
and counted them as "rollback detection limit".

## Frames

A checksum cannot tell a sector that was never written from one that was written and changed, unless
recovery knows what the sector held before. So the log is formatted, and each 512-byte sector ends in a
stamp (frame position, open count) and a CRC. A power loss leaves only valid sectors. One valid sector with
another stamp proves a torn frame; an incomplete frame without one is damage, and the node rejoins (R9).

| Option | Why not |
| --- | --- |
| A second copy of each frame header elsewhere, as in TigerBeetle | A second request per frame. Both writes are concurrent, so a valid header with a bad body still has two explanations |
| Parity in each frame | Repairs one sector, and then has the same ambiguity for two |
| Stamps per 4 KiB page | Only 512 bytes are atomic on many disks, and in the simulator |

The trailers take 2.3% of the log. Three details came from asking what else could look like proof:

- The CRC covers the sector's file offset. Otherwise a misdirected write of a valid sector would "prove" that
  an acknowledged frame was torn.
- The open count is in each sector, not only in the header. A discarded frame and its successor have the same
  position, and two torn halves could otherwise make one valid frame.
- Recovery formats the invalid pages that it finds in the free space. Otherwise an ordinary power loss with
  the head on such a page would lead to R9.

## Blocks

A slot has no room for stamps, and its old content is unknown.

| Option | Result |
| --- | --- |
| Keep the concurrent write, and report a failing block as damaged | A plain power loss can leave two members with a record and no payload. With the third down, an acknowledged block is unreadable |
| Read the free slot in advance, and log a fingerprint of each old sector | One sync, but a read of 64 KiB for each block, and old zeros prove nothing. Not built |
| The block is durable before its frame is written | Two syncs, and every later frame waits for both |
| The same, before the mutation (`write_blocks_ahead`) | Two syncs for that request only. **Chosen** for several blocks, and under load |
| The frame carries a copy, and recovery writes it again | One sync, twice the bytes. **Chosen** for one block while no other is being written, which is depth 1 |

`bench pressure --rate 8000 --duration 10s` (238 MB/s) on an idle 32-core machine, with the variants selected
at run time in one build. One run per cell; latencies in ms for writes of at most 64 KiB.

| Variant | p50 | p99 | Disk bytes per byte | Requests per write | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- |
| Stamps, blocks concurrent with their frame (unsafe) | 1.72 | 7.0 | 4.55 | 9.5 | 447 |
| Stamps, blocks before their frame: **the cost of the fix alone** | 2.33 | 7.3 | 4.50 | 8.8 | 367 |
| With [the borrowed log](borrowed-log.md): unsafe | 1.75 | 5.2 | 4.06 | 7.9 | 502 |
| With it: blocks before their frame (two runs) | 1.95, 1.77 | 5.9, 5.4 | 4.03, 4.03 | 7.6, 7.9 | 483, 539 |
| With it: blocks before their mutation | 1.67 | 4.4 | 4.08 | 8.3 | 468 |

Wrong guess: the safe order must cost latency. Written ahead, the blocks leave the frames that small writes wait
for, and the p99 is below that of the unsafe order.

## A version without an intact copy

With three members that answer, resolution already found a majority without the damaged version. The gap was a
lost third member: the joining node copied the damaged, uncommitted record, which made a majority of it and hid
the intact predecessor for good. The join now waits, and the holder proposes its predecessor under a new ballot,
once the third member is removed or has a new incarnation and the other one has replied that it lacks the payload.

First idea: the holder deletes its pending version. That lowers an accepted ballot, which every checker and the
digests assume never happens. Proposing the predecessor needs no new mutation.

## Migration

Format 1's live frames cannot be stamped in place, since they would grow by 2.3% on a disk that may be full.
Draining the log first needs a second compactor for the old format. Instead the superblock lists the log's extents.
One update limits the log to the old frames and marks where they end; every part of the log area that is not listed
is then formatted and appended, exactly as in a new store, and again after each truncation of old frames. The same list
later let the log borrow slots.

A last frame of format 1 that fails its checksum at the upgrade is still taken as torn: its bytes hold no proof. For its
block, see [the later fix](bugs/upgrade-discards-damaged-last-write.md).

## Checks

The simulator's `DamagedLastWrite` crashes one node, all nodes or everything directly after a write, and flips, zeroes
or makes unreadable a sector of one of that disk's last four writes. A node that recovers less than it had made durable
now fails the schedule, unless its disk was replaced by an older one. Of 6,000 fresh schedules none failed, and 32 ended
at a real rollback: 29 with no running witness, and 3 with only a gateway as witness, in schedules that may also cut off or kill that gateway.

In 240,000 schedules that check then failed 11 times, and was itself wrong. Each had an injected rollback, which the check
recognized by a mark that the simulator clears once the cluster has healed, here while the node was still starting. It now has
its own mark, which excuses only the first start after the replacement and is therefore stricter.

In a million schedules the stricter check failed 33 times, and was wrong again. Each time an injected rollback was excused
in the first start, and the node then stopped while it had no incarnation. In 30 it had just detected the rollback, and
crashed before that was durable. The other three logged no detection, which fits an image taken during a registration.
The simulator recorded a position only for a node with an incarnation, so it compared the second start with the log from
before the rollback. It now also tracks the durable end of the rolled-back log, and every later start must recover that.
Without a rollback the check is unchanged, and the check of R9 still remembers the lost position. Of the 33 schedules, 32
now pass. Seed 60125255 (at e4acc9b) ends at the documented limit of rollback detection: the whole cluster lost power in
the millisecond of the detection, and the node voted afterwards.

Two of the first nine mutants survived their first tests. One test damaged the pages after the superblock instead of
those after the last frame, and in the other a disk latency of zero completed the first copy before the second began.
