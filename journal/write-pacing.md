# Pacing large writes, and other attempts on the main figure

**Replaced by [flow control](flow-control.md).**

Problem: at 9ca45ab the main figure was a quarter of the disk's limit. **It still misses its target.**

Latencies are in ms, for writes of at most 64 KiB in `bench pressure` at 85%. An instrumented build switched
between the variants every 0.5 or 0.6 s, and each figure is the median over 5 to 10 such periods of one
cluster. "Busy" means 14 cores of a guest that was also compiling. The other guests were idle and had 32.

## What the tail consists of

A block trace and a profile at 200 MB/s (busy) showed three shared resources:

- **The disk serves one batch at a time.** A write took 0.19 ms at p50 and 1.95 ms at p99. For 6% of the
  time the disk was in a gap of over 1.2 ms between completions, with megabytes outstanding.
- **One CPU completes all durable writes.** The kernel continues each `RWF_DSYNC` write on the CPU that has
  the disk's interrupt: 11,000 flush requests per second, merged into 4,000. That CPU was 70% busy.
- **Each node's thread was 64% busy.** Wake-ups and copies lead its profile; no other function exceeds 3%.

Two variants that are not valid designs bound the possible gains (busy, 205 MB/s):

| Variant | p50 | p99 |
| --- | --- | --- |
| Unchanged | 2.38 | 8.2 |
| The workload has four writes of 256 KiB for each of 1 MiB | 2.25 | 6.8 |
| Frames are not synced | 1.31 | 5.2 |

## Kept: consecutive parts

For 250 ms after a small write, a client sends each write of more than five blocks as consecutive parts of
at most five (a18ba64). After 15 ms the remaining parts leave together. The whole request is still reserved
before its first accept (R2).

| Variant | p99 at 205 MB/s in six clusters | Mean |
| --- | --- | --- |
| Whole stripes | 6.7, 7.2, 7.2, 6.4, 7.0, 7.8 | 7.0 |
| **Five blocks, one part at a time** | 5.7, 6.1, 6.4, 6.3, 6.0, 6.4 | 6.1 |
| Five blocks, two parts at a time | 6.6, 7.2, 6.7, 5.6, 6.8, 7.9 | 6.8 |
| Three blocks, two parts at a time | 6.8, 7.1, 7.3, 6.1, 6.8, 7.0 | 6.8 |

That was a prototype without the two time limits. The committed code gained less, on a faster guest:

| Variant | p99 at 190 MB/s in six clusters | Mean |
| --- | --- | --- |
| Whole stripes | 5.5, 5.5, 5.1, 5.6, 5.0, 5.7 | 5.4 |
| **As committed** | 5.3, 5.5, 5.0, 4.6, 5.3, 5.1 | 5.1 |
| Parts of three blocks | 4.6, 5.3, 5.4, 4.7, 4.6, 5.0 | 4.9 |
| Eight durable writes per frame instead of four | 5.3, 4.9, 5.7, 4.9, 4.3, 5.1 | 5.0 |
| The same, with eight frames in flight | 5.0, 4.7, 5.0, 5.2, 5.3, 5.0 | 5.0 |
| Two frames in flight | 5.2, 5.4, 5.1, 4.8, 5.0, 5.1 | 5.1 |
| Patches of at most 13 pages | 5.4, 5.4, 4.9, 5.2, 5.3, 4.7 | 5.2 |
| Compaction starts with four writes | 4.6, 5.4, 4.9, 5.7, 5.3, 5.0 | 5.2 |

The gain is thus 5 to 13% of the p99. The cost: among small writes, a write of 1 MiB takes four or five
round trips instead of one, and the disk gets 3% more requests. Parts of three blocks would also split the
writes of 256 KiB, which raised the median of all large writes from 3.2 to 4.7 ms. The last five rows are
within the noise and were not kept.

36dd9f1 lets compaction scan the dirty rows without loading them. That scan fell from 2.6% to 0.8% of a
node's profile (busy, one profile each); its effect on latency was not measured.

## Wrong guesses

| Guess | Result |
| --- | --- |
| The six data files share an inode block, so each sync also waits for the other nodes' time stamps | With the inodes in separate block groups: p99 7.2, 6.4, 7.8 against 6.7, 7.2, 7.0 |
| Our threads delay the completions on the interrupt's CPU | With that CPU excluded: 12.0 against 8.6 (busy) |
| Compaction should send one write at a time | 9.1 against 8.2 (busy) |

## Changes to the benchmark

c8190ad changed two things. **Results from before it are not comparable.**

- **The search.** A failed step is repeated once, and up to six confirmations follow at 100, 94, 87, 78, 65
  and 50% of the rate found. Before, there were four, 15% apart. The result is still the first run of 10 s
  whose p99 is at most 5 ms, but more attempts at closer rates raise the figure by themselves.
- **Demotion.** The workload creates about 50 read copies per second, and nodes below the mean fill had
  room for hundreds, so most of them never reached high water. The benchmark now reads until every node is
  at low water, for at most 10 s. Those reads also warm the read caches.

## Result

`bench pressure --step-duration 2s`, with release builds alternating on an idle guest. Both commits have the
new search. Between them lie pacing and the changes to copies, the allocator, congestion control and
page faults (3bfbcb4 to e91d085), whose parts this comparison does not separate.

| | c8190ad | b29ba17 |
| --- | --- | --- |
| MB/s | 150, 174, 114 | **194, 224, 231** |
| p99 | 4.86, 4.89, 4.64 | 4.05, 4.99, 4.32 |
| CPU, s/GB | 31.0, 29.0, 33.8 | 27.2, 25.1, 24.7 |
| Demotions | 360, 604, 193 | 367, 504, 416 |

## What remains

The workload saturates at 350 to 460 MB/s, and the target is 358. Even without any sync the p99 was 5 ms at
205 MB/s, so no change to the syncs alone can reach it. Fewer disk requests need a block that spans two
slots, so that a large patch is written once. That changes the disk format, and was not built.
