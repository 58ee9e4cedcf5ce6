# One node with 60 million copies

Problem: 32 bytes of memory per copy, a restart in 30 s, and p99 within 1.2x while the node drops 10
million copies. The store had been measured only up to 18 million tombstones in full stripes.
`docs/scale.md` has the benchmark and the results. "Busy" marks figures from a 32-core machine
with a load average of 25 to 150, whose times are inflated; its byte counts are not.

## Building the benchmark

| Option | Consequence |
| --- | --- |
| One large node with small partners | Repair copies the records to the partners, and a quorum of the two fast ones hides the large node. |
| Call the store directly | Leaves out reclamation, digests, the scrub and the rollback check. |
| Two equal large nodes, the third stopped | Twice the table, and latency is the slower node's. Everything else is the product. **Chosen.** |

The loader scatters rows on purpose. In insertion order, one table page would hold 24 drops and the
next problem would not have shown.

## A drop cost two disk operations

Measured at `224d981`, busy, 6 million copies: after 483,000 drops a node had read 293,000 table pages
to rewrite them, and callers had waited for log space 17,552 times. The run did not finish in 200 s.
On the idle machine it did not finish in 55 s, so there is no p99 for this version. At 60 million,
nearly every drop would have had its own page: 80 GB of random I/O for 10 million drops.

| Option (reasoning) | Consequence |
| --- | --- |
| Pace drops at 5,000 per second | 33 minutes with 10,000 extra IOPS. |
| Drop in table order | Still rewrites the 10 GB table, and needs a sort of the work. |
| Store the set of deleted volumes, and ignore their rows | No I/O, but does nothing for snapshots, surplus or cached copies. |
| Keep a bitmap of freed rows in the log | Up to 8 MB appended again in every log cycle, and it competes for the space that R14 reserves. |
| A bitmap of used rows in the table file | At most 2,000 page writes per log cycle, and no reads. The row allocator already is that bitmap. **Chosen.** |

Measured with the row map (`8cf3232`, busy, 6 million): 1,005,000 drops took 165 table reads, 7 MB of
table writes and no wait for log space. At 60 million it was 94 bytes per drop, foreground rows
included. A restart also skips the unused half of the table: 10 GB instead of 22 GB.

The costs: a new row dirties a map page too, and a damaged map sector makes dropped rows look used.
Recovery reports that as damage (R9), and gives a contested slot to the newer row. The crash and
corruption tests passed 6,000 seeds each.

## Memory

| Change | Gain per copy |
| --- | --- |
| Epoch, sequence and flags in 64 bits, with a side table for larger values | 5 bytes (type size) |
| One demotion queue item per stripe of cached copies, under its oldest generation; selection merges them, so the order stays exact | 38 bytes for each further cached copy of a stripe (reasoning) |
| A set of stripes per volume | 4 bytes per stripe (type size) |
| Entries with an alignment of 1 (`fc99236`) | Measured: 30.0 to 27.5 bytes mixed, 27.0 to 23.9 in full stripes |

I chose 20 bytes so that a full stripe is 320, exactly one of mimalloc's size classes. It still
measured 4 bytes per copy above the calculation. My first guess was memory that mimalloc had not yet
returned, but purging at once changed 755 MB to 743 MB. A million bare allocations showed the cause:
312 bytes take 324, and 320 take 389. Rust calls `mi_malloc_aligned`, whose slow path adds the
alignment minus one. I found this after the 60 million run, which therefore shows 33.7 bytes.

Not built: leaves that pack many stripes into one allocation. They would cut a single-block stripe
from 74 to about 50 bytes and gain little on the mix.

### Peak of a restart

One sorted vector of all rows took 42.8 bytes per entry. Rows now take 28 bytes and are collected per
group, and each group is freed as it is converted. Measured with 24 million copies:

| Buffer per group | Peak |
| --- | --- |
| A doubling vector (transparent huge pages on) | 1,438 MB |
| The same, with mimalloc purging at once | 1,095 MB |
| Fixed chunks (huge pages off) | 951 MB |

The peak now grows by 31.6 bytes per copy, measured from 6 to 60 million.

## Restart time

I expected 10 s and measured 24 s. The disk's limit is about 4 s. A profile (busy) has 22% in the row
loop, which marks slots in a bitmap in random order, 15% in appending to 328 buffers, 10% in sorting
and 6% in CRCs. Cache and TLB misses are the likely cause of the first two. Threads would help most,
but the simulator runs this code on one. The target is met, so I stopped.

## Stalls

| Operation | Before | Now |
| --- | --- | --- |
| A group changes class | Walked 180,000 entries | 38 to 79 µs (measured, busy). Totals move at once. A boundary key moves through the group for the counts per layer, and a second change only reverses its direction. |
| A batch of drops | 128 copies, 0.3 ms; 1.2 ms in single-block stripes (measured, busy) | 16 copies, with a sleep after every twelfth batch |
| Listing volumes | Two tree searches per volume | 0.1 ms for 1,200 volumes (measured, busy) |
| Scan for a lower quota | A whole group, or all cached copies, at once | 128 stripes |
| Listing pending or incomplete keys | Skipped surplus groups key by key | One search per group |
| Selecting from a surplus group | Skipped its renewed entries in every call | Skips them once |
| Side table of resolved entries | Rehashed as it grew | A B-tree |
| Checking a rejoined group, and the repair queue | One index search per key of a group at once | 1,024 keys |

The gain of each in p99 is not measured: most occur too rarely to reach it. Left as they are: the
64 digest buckets per group (the 60 million run listed 2,651 entries in 158 s), and the purge's
hourly walk, which yields between pages.

## The benchmark filled its disk

Two later runs ended with `ENOSPC` on a 24 GB disk. The allocator had gained a next-fit search for
consecutive slots, which walked through the synthetic file's hole at 38 MB/s. The loader now scatters
the free slots (`3a29fae`). At `48492f0`, 60 million copies took 31.1 and 31.3 bytes each, close to the
extrapolated 31.2. The restart's peak rose from 2.07 to 2.52 GB, which we have not explained; the
second restart, with 50 million copies, peaks at 2.06 GB.

## A p99 of 2.2 s that did not recur

One run at 7f063ad had a write p99 of 2,228 ms during the reclamation and 1,548 ms after it. We suspected the
[confirmation of rows](row-grants.md), which compares all groups. **Wrong guess:** that run's counters show no confirmation.

Its first 140 s of reclamation were normal, with a p99 of about 9 ms in most seconds. Reads and writes then stalled together for
30 s, of which 8 s came after the last drop, and recovered within one second. A scan would not start in the middle of
uniform work and outlast it. We infer that the virtual disk stalled, but that run did not record the disk's latency.

Two further runs had a separate process that wrote a durable page every 50 ms, to tell the two apart. Neither stalled: the
longest write during the reclamation took 50 and 35 ms.

## Why p99 rises during the reclamation

The second of those runs changed variant every 6 s, so that all variants saw the same machine. Cells are medians of 36 to 40 one-second
samples, at a08e8d2 with 60 million copies and with builds on other cores.

| Variant | p50, ms | p99, ms |
| --- | --- | --- |
| Unchanged | 1.52 | 6.7 |
| The row map is written in compaction's adaptive batches, instead of 8 pages at a time | 1.58 | 7.5 |
| A sleep after 3 batches of drops instead of 12 | 1.50 | 7.6 |
| Both | 1.56 | 7.3 |
| No drops | 1.29 | 5.1 |

**Neither change helped, so neither was kept.** Slower drops save little I/O. The benchmark scatters the rows, so a few thousand
drops dirty most of the 2,000 pages of the row map in every log cycle, and the two nodes issue 19,000 disk writes per second instead of 14,000.
The map's pages lie one per table segment and cannot be merged. A contiguous map would take a few large writes, but changes the stored format.

At a34f55c, on an otherwise idle guest, the ratio was 1.79 and the longest write took 48 ms. The other process's writes took at most 22 ms.
The ratio had been 0.92 at 419fd46 and 1.44 at 48492f0, where the p99 before the reclamation was 9.3 and 13.5 ms instead of 5.6.

## Memory per copy by density

Measured at `fc99236` as the difference between stores of 6 and 18 million copies after a restart, and not repeated since:

| `--density` | Copies per layer of a stripe | Bytes per copy |
| --- | --- | --- |
| `full` | 16 | 23.9 |
| `mixed` | 8 on average | 27.5 |
| `single` | 1 | 74 |

The index exceeds 32 bytes per copy below about five copies per layer of a stripe. A restart packs
its trees; random insertions can add an estimated 15 bytes per layer of a stripe.

## A workload spread over the whole table

The foreground volumes' rows are now scattered over the table, and the benchmark counts table pages per request. A read of a row
that is not cached used to wait for its table page and then for its slot; the two reads now run concurrently. The gain is not measured.

One run per size at `80bc0cf`, busy, with `--volume-size 100MiB` and 5 or 8 s per workload:

| | 6 million copies | 60 million copies |
| --- | --- | --- |
| Table pages read per request, across the workloads | 0.00 | 0.03 to 0.06 |
| Table pages written per request during the reclamation | 0.13 | 1.19 |
| Resident after the restart | 210 MB | 1,766 MB (29.4 bytes per copy) |
| Resident under load | 461 MB | 1,921 MB (32.0 bytes per copy) |
| Peak of the restart | 327 MB | 2,261 MB (37.7 bytes per copy) |

The peak was 2,538 MB at `a34f55c`, and **still misses 32 bytes per copy**. Volumes of 100 MiB mostly fit in the table page cache, so the
first row is a lower bound for larger working sets.

**These runs say nothing about latency.** The load average was 60 to 230, and even a node with 108,000 copies could not sustain 2,000 requests
per second. The restart took 43.6 s, and the ratio of p99 during and before the reclamation was 0.2, 2.8 and 8.0 at the three sizes. The targets of
1.2 for that ratio and of 0.8 for throughput against small nodes need an idle machine. The last valid ratio is the 1.79 above.

## The whole table, measured

The foreground volumes now have 96,000 rows, which exceeds the table cache and the budget of dirty rows. At 2,000 requests per second,
a large node reads 0.6 table pages and writes 0.7 per request; a small one reads none. Cells are p99 of writes in ms, and
`benchmarks/results/scale/large-node.jsonl` has the runs that are not marked idle. Those had 20 cores of a machine whose other
cores were saturated, and which shared its disk.

| Run | 1,000/s | 2,000/s | 3,000/s | 4,000/s | Uniform 4 KiB, 4,000/s | Reclaiming | Its longest write | Restart, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e2dd070, no LTO | 14.6 | 26.9 | 9.9 | 12.5 | 5.8 | 37.4 | 266 | 43 |
| Idle, 7a72bf5 with the former log of 64 MiB | **2,261** | 7.2 | 20.7 | 15.6 | **3,588** | **1,802** | 2,834 | 21 |
| Idle, 7a72bf5, log of 256 MiB | 4.9 | 113.7 | **6,717** | 108.5 | 17.3 | 7.6 | 193 | 22 |
| First form of 7be08de, log of 128 MiB, no LTO | 5.4 | 6.9 | 12.0 | 19.1 | 3.6 | 8.5 | 31 | 38 |
| 2f7213b | 9.7 | 6.4 | 9.0 | 10.8 | 8.1 | 7.0 | 55 | 32 |
| 2f7213b | 48.4 | 7.3 | 35.3 | 67.1 | 72.7 | 28.0 | 194 | 29 |
| 100,000 copies, e2dd070 | 4.4 | 9.5 | 77.8 | 21.5 | 7.1 | | | 1 |
| 100,000 copies, 2f7213b | 32.4 | 6.2 | 227.3 | 10.8 | 6.7 | | | 1 |

### The worst cost: one pass wrote every dirty row

Each stall of seconds came in a phase that wrote 21,000 to 37,000 table pages, at about 6,000 per second. On a large table each dirty
row has its own page. Above one and a half budgets a pass wrote them all, and the log could not be truncated before it ended.
This may also be [the p99 of 2.2 s](#a-p99-of-22-s-that-did-not-recur) that we had blamed on the disk.

| Change | Longest write in `large_table`, a test on a simulated disk of 10 ms |
| --- | --- |
| None | 3,670 ms |
| Once half of the log's headroom is used, a pass logs sparse rows again instead of writing them | 430 ms |
| The same at a quarter | 430 ms. **Wrong guess:** pages with many dirty rows were still written |
| **It defers those too** (7be08de) | Under 100 ms |

Logs of up to 32 MiB are unaffected. No later run had a stall, but only the test shows the gain: the stalls had occurred on the idle machine alone, and we did not run there again.
The read and the write of a cold row remain: only a buffer of millions of rows would find two in one page.

### Reclamation

The ratios were 1.24, 1.10 and 3.84, so the target of 1.2 held in one run of three. In the last, p99 was 35 to 78 ms already before the
reclamation, and 22 ms after it, which points to the shared machine; we did not isolate it. Small nodes show such phases too. At equal rates
large and small nodes were level in the two quiet runs. These runs are too noisy for a ratio of rates at equal p99.

| Change | Gain |
| --- | --- |
| A log of 256 MiB. An aged node has no runs of free slots to borrow, and rewrites its row map once per log cycle | Table pages written during the reclamation: 158,000 instead of 363,000 (idle, one run each). It costs 87 MB |
| The benchmark keeps freed slots apart, because runs of them were holes that the filesystem had to allocate | Reasoning; not measured alone |

A store keeps the log with which it was formatted.

### Memory

| Change, store alone, 60 million copies | After the restart | Its peak |
| --- | --- | --- |
| None | 1,774 MB | 2,282 MB |
| Entries of 16 bytes, and rows buffered in anonymous mappings | 1,407 MB | 1,855 MB |
| A buffered row has one index for its volume and layer: 24 bytes instead of 28 | 1,416 MB | 1,627 MB |

The first column's gain is that of the entries, and the second's that of the buffers. **Wrong guess:** we expected the peak while both
forms exist. It came at the end of the reading, where a row of 28 bytes took 37 on the heap. The entries lost their generation: only
cached and renewed surplus copies keep one. A drop of a required copy is refused if any copy was renewed since its selection, and every caller
does both in one step.

Under load the node has 2,110 MB, or 35 bytes per copy, and **misses 32**. A node with 100,000 copies has about 600 MB under the same
load, of which the payload cache is 256 MiB, so each further copy takes 25 bytes. We did not shrink that cache to meet the figure.

## A restart on several threads

The target became 15 s, and one thread took 21 to 22 s on an idle machine. 20444e2d gives a store one thread for each 64 GiB of quota, up to eight. They decode and hash the rows, append them to
disjoint buffers, and sort and convert one buffer each. The node's thread keeps what depends on the order of the rows: the bitmaps, the side table and the totals.
Results are joined in order, so the index does not depend on the number of threads, and the simulator uses one.

With only the decoding and the conversion on threads, the node's thread spent a quarter of the reading on appending to the buffers, and another on zeroing new read buffers, because their pool holds
only 4 MiB. The first moved to the threads too, and the pool is larger during the reading. Neither gain was timed alone.

One run on the disk and one on tmpfs, at the same time on an idle guest, with 7cd47189's steps and no link-time optimization:
`bench large-node --copies 60000000 --duration 8s --volume-size 200MiB`.

| | Disk | tmpfs |
| --- | --- | --- |
| Restart; after the reclamation, s | **11.6**; 8.7 | 11.2; 8.0 |
| Its peak; after it; under load, MB | 1,731; 1,502; 1,848 | 1,706; 1,518; 1,860 |
| Reclaiming 10,050,000 copies, s | 153 | 157 |
| Longest write meanwhile, ms | **67** | 70 |
| p99 before; meanwhile; afterwards, ms | 17.8; 29.6; 37.4 | 14.9; 30.0; 41.7 |

The threads cost about 100 MB. The restart and the longest stall meet their targets, and **the ratio of 1.7 misses 1.2**.

p99 rose with time, on tmpfs too, and stayed high afterwards, so the drops were not the cause. With the third node down, the journal gains about 1,700 records per second.
A log of 256 MiB held 16 MiB of them, and each pass appended an eighth again in one step. With 1.3 million copies on a busy machine, that step took 6 to 15 ms at 50,000 records.
Since c895b301 a snapshot replaces the records at four times its own length, or 1 MiB, and the step took 0.6 to 3.4 ms.

That run lasted only 30 s, and its p99 did not change: 11 to 17 ms against 15 to 17. **We did not repeat the full size.** A large catalog still permits many records, and so long steps.
