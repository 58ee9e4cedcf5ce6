# Commit marks for a lagging member

## Problem

Uniform 4 KiB writes fell from 23,548 IOPS at 48492f0 to 17,350 at bbd83c3, and two runs of three cost 9 to 10 disk bytes per
byte instead of 6. We suspected one of the commits in between. **That was a wrong guess: the fault is older, and needs a trigger.**

We alternated 9ca45ab and a08e8d2 on the jobs of `compare.py`, and read the nodes' counters around each one. Seven runs
of eight had 23,000 to 29,700 IOPS and 6.2 to 6.4 bytes. The other, of a08e8d2, had 20,400 and 9.7. In it the nodes
expanded 9,532 patches to whole blocks, and refused 22,466 with `BlockRequired`. Stopping one node for 200 ms
produced the same counters on both commits, every time.

## Cause

A write is acknowledged on the second reply, so the third member can fall behind by up to 64 MiB. Its commit mark waited
for its reply, because a member ignores a mark that overtakes its accept. That mark then queued behind all the member's
other requests, so **a backlog of N patches meant N pending patches.**

Pending patches may take an eighth of the log: under 1,000 pages on a node of 2 GiB, or 80 ms of this job. Beyond that the
member stores whole blocks, which costs a read and 16 times the bytes, and falls further behind. The counters of the
[congested runs on 60 machines](scale.md#congestion-under-the-workstation-mix) show the same loop.

## Options

| Option | Verdict (reasoning, except for the last) |
| --- | --- |
| A larger share of the log | Compaction must be able to append all pending entries again (R14), and any share is smaller than the backlog |
| Limit each gateway's patch bytes in flight | The limit depends on the number of gateways, and either delays writes or turns the lag into repair of whole blocks |
| The member waits until its share has space | The marks that free it are behind the waiting request |
| Send the mark at the quorum only | A mark that does overtake its accept, as during a handshake, is lost |
| **Send it at the quorum too, if the member has a backlog** | Chosen (9ddc5f0). The mark directly follows its accept, however long the queue is. It costs a second mark in a message that is sent anyway, and nothing without a backlog |

A mark was already allowed to arrive at any time, so no rule changed.

## Result

`write-4k` for 4 s, with node 0 stopped for 200 ms after the first second. The commits alternated on 14 cores, with builds on the others.

| Commit | IOPS | p99, ms | Disk bytes per byte | Patches expanded or refused |
| --- | --- | --- | --- | --- |
| 9ca45ab | 24,815; 19,472; 20,715; 19,778 | 14, 42, 31, 33 | 6.7, 7.8, 8.2, 8.6 | 3,054; 10,329; 15,096; 15,513 |
| a08e8d2 | 21,658; 23,139; 25,646; 24,172 | 24, 17, 16, 17 | 7.5, 6.7, 6.8, 6.9 | 8,506; 3,584; 4,570; 4,278 |
| 9ddc5f0 | 23,841; 25,990; 24,919; 26,014 | 15, 12, 13, 16 | 6.5, 6.4, 6.5, 6.5 | 0, 0, 0, 0 |

Without the pause the three commits do not differ: 24,500 to 30,500, 23,400 to 27,700 and 23,500 to 26,400 IOPS.

Whole blocks had the same fault in another form: the member kept both versions of each one, and ran out of space. They now get
the early mark too; [scale.md](scale.md#the-stall-after-the-loss-of-a-machine) has the runs.

## Cost on the main figure

The main figure was 238 MB/s at bbd83c3 and 145 at a34f55c, on different guests. We therefore alternated the two commits on one idle guest.

| | bbd83c3 | a34f55c |
| --- | --- | --- |
| The search, MB/s | 98, 238, 229 | 143, 133, 164 |
| `--rate 7000` (208 MB/s), p50, ms | 1.28, 1.00, 1.41, 0.83, 0.76, 0.81, 0.85 | 1.38, 1.06, 0.88, 1.16, 0.73, 0.85, 0.98 |
| p99, ms | 4.3, 3.2, **1,475**, 3.9, 2.0, 2.4, 2.5 | 13.1, 3.6, 4.2, 7.0, 2.0, 2.7, 2.7 |
| CPU, s/GB | 24.1, 21.0, 22.8, 19.1, 17.9, 19.1, 17.9 | 24.1, 22.1, 19.8, 21.0, 17.2, 19.3, 21.2 |

The ranges overlap, but a34f55c is worse in every median: by 10% to 15% at the fixed rate, and by 38% in the search. **A cost of the
early marks is therefore possible, and was not isolated.** They stay, because they end the loop that turns a short lag into a long one.
The run with a p99 of 1.5 s may be that loop; its counters were not read.

[A later comparison](request-path.md#questions-settled) of one binary with and without the early marks found no cost.
