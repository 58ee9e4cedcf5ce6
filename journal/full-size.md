# Speed at full size

**Result: the peak is 0.85 to 0.90 of 965defd's, against 0.67 to 0.74 for a40134b7 and 0.78 for 8950e675. The target of 1.0 is missed, as are those for the p50 and p99.** The largest avoidable cost was the second phase of writes beyond a pending limit.
What remains is mostly the certificate.

## Questions that need separate machines

On one machine a round trip takes 0.05 ms and no member is ever much slower than another, so it cannot answer these:

1. With 608 nodes on 32 machines and 3,008 volumes, where does the time of a write go in a40134b7, against 965defd and the echo service?
2. What do certificates, staging, pacing and the CPU affinity each cost, when one cluster switches them off in turn?
3. What does each change gain there, and do the final p50, p99 and peak reach those of 965defd in three alternating runs?
4. How long do requests wait when that cluster fills under 1 GB/s, also with a machine lost?

32 machines of 4 cores are the size at which an independent model-run test measured the slowdown.

## Method

`benchmarks/scale/run-studio` ran 19 nodes of 320 MiB, a gateway and 94 volumes on each machine, 85% full. The peak has 94 requests in flight per machine. [The earlier tables](studio-time.md#method) define the limits and shares.
*Kernel* includes the time that no process accounts for. Latencies are in ms, of writes up to 64 KiB on the median machine. The first table and the switches used one set of machines, and the second table another.

## Before: a40134b7

| Phase | Result | Limit | 965defd, two runs | 8950e675 | 50% / 90% / last machine | Computing / sending / kernel / disk / steal / idle |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 7.3 s | 3.0 s | 6.6, 5.9 | 7.2 | 5.8 / 6.6 / 7.3 s | 12 / 8 / 27 / 2 / 6 / 45 |
| Attach | 3.9 s | 2.1 s | 1.3, 2.2 | 5.3 | 2.6 / 3.4 / 3.9 s | 22 / 8 / 33 / 2 / 5 / 30 |
| Fill | 45 s | | 40, 55 | 45 | 32 / 37 / 45 s | 14 / 14 / 30 / 5 / 6 / 31 |
| 55 MB/s: p50; p99 | 5.6; 32 | | 3.3; 7.9 and 3.6; 12 | 5.7; 32 | 32 / 39 / 721 ms | 4 / 4 / 11 / 2 / 8 / 71 |
| 250 MB/s | 8.4; 46 | 2.3; 22 | 3.7; 9.9 and 4.2; 16 | 6.8; 24 | 46 / 90 / 995 ms | 11 / 10 / 22 / 4 / 10 / 42 |
| Peak, MB/s | 799 | 2,032 | 1,197, 1,198 | 939 | 397 / 590 / 3,047 ms | 19 / 14 / 35 / 3 / 12 / 16 |

The last machine had 26% steal in the attachment and the fill, and 52 to 60% under load. In that run some nodes lagged enough to miss 5,299 copies, and three machines ran a profiler. A build with switches had 888 MB/s in its unchanged variant. The medians of 30 ms that the independent test saw for 8950e675 did not appear on these machines.

The profile is flat. No function of qblock has over 1.5%, and a node's wake-up costs about 100 µs with its cold caches. **CPU time follows the number of wake-ups, packets and syncs,** so the work went into their counts.

## Switches

One profiling build with a trace changed its variant every 2 or 4 s (`experiments/full-size-switches.patch`). Each had 6 to 12 s of a phase. Latencies here start in the gateway, and are those of writes below 64 KiB on all machines.
**Two equal variants differed by 1% in the peak and by 20% in the p99. Two runs of one setting differed by 10% in the peak.** So only rows of one run compare.

| Run | Variant | 250 MB/s: p50; p99 | Peak, writes per second | Decision |
| --- | --- | --- | --- | --- |
| 1 | a40134b7 | 8.2; 48 | 22,432 | |
| | Without certificates (unsafe) | 4.7; 30 | 23,813 | |
| | Without pacing | 7.5; 41 | 22,085 | See below |
| | Without staging (unsafe) | 6.6; 37 | 22,991 | |
| | Without all three | 3.9; 20 | 25,177 | |
| 2 | With [fewer packets](packets-per-request.md), pacing only on busy nodes, and unstaged overwrites | 5.3; 33 | 22,422 | |
| | Without the last two | 5.5; 29 | 22,747 | |
| | Without certificates (unsafe) | 3.8; 39 | 24,768 | |
| | The third vote awaited for 1 ms, not 6 | 6.0; 43 | 22,668 | No gain |
| 3 | Run 2 with three times the borrowed pending limits | 5.1; 18 | 26,067 | **Kept** |
| | Without urgent marks after an exceeded limit | 5.3; 19 | 26,423 | Kept so |
| | A new wait for the third vote after a second phase | 5.1; 24 | 25,430 | No gain |
| | That, and a much longer wait under overload | 4.9; 16 | 25,959 | Within the noise |
| 4 | Nodes on all four cores | 6.0; 31 | 23,650 | |
| | Nodes on three, as [the affinity](write-trace.md) can put them | 6.0; 33 | 23,977 | No cost, so unchanged |

### Pending limits

A node of 320 MiB that is 85% full has about 600 free slots and 35 partners, so each partner's limit was about five versions. Every large write took two phases, and so did the small writes behind it.
965defd does too, but acknowledges on the two faster members. With certificates, the member in its second phase is the late third vote, and often starts the six calls for the positions.

| Borrowed share of the free slots | Accepts that were only persisted: at 250 MB/s; at the peak | `StorePositions` per write at the peak | Peak of the run, MB/s |
| --- | --- | --- | --- |
| A quarter | 6.7%; 14% | 0.56 | 910 |
| Half | 3.1%; 6.9% | Not traced | 993 |
| Three quarters | 1.1%; 2.5% | 0.27 | 1,038, 940 |

The counts are reliable, and the peaks are from different runs. Three quarters on every node failed several tests: with two partners, one that is silent keeps far too many slots, and replacements stopped short of the repair limit.
So only limits below 20 versions borrow more, and no partner gets over a 32nd of the slots that are free for new blocks. That rule gave 1.2% and 2.8%. Nodes of terabytes have limits of 1,024, and gain nothing.

### Pacing

A node that answers 30 requests per second has hardly any small write for a large one to delay. Pacing only where a node has answered four small requests within 20 ms lowered the accepts per write from 3.57 to 3.30 at 250 MB/s,
and the stages from 0.66 to 0.49. The latency did not change beyond the noise. It is kept for the saved calls.

### Overwrites without staging

**Wrong guess.** Run 1 staged a fifth to a third of the writes, which we took for whole blocks without credits. Most were patches whose third vote the variants without certificates had never confirmed, so its row without staging overstates the gain.
The workload's 64 KiB writes are unaligned, and become two patches. `experiments/unstaged-overwrite.patch` sends the overwrite of one confirmed block at once. With aligned 64 KiB writes at 250 MB/s,
it lowered the staged share from 46% to 3%, and the p50 from 6.0 to about 5.2. It gains nothing on the main workload, and two simulator tests of a slow node's repair debt failed with it, which we did not trace. It is not merged.

## After: 8d41c442

Release builds alternated three times; [the manual](../docs/scale.md#608-nodes-against-020) has every run. This is the third and worst, which also ran the echo service.

| Phase | Result | Limit | 965defd | 50% / 90% / last machine | Computing / sending / kernel / disk / steal / idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 6.1 s | 2.5 s | 8.1 s | 5.4 / 6.1 / 6.1 s | 11 / 7 / 24 / 1 / 5 / 53 | No tail |
| Attach | 3.2 s | 1.5 s | 1.7 s | 1.1 / 3.0 / 3.2 s | 12 / 7 / 31 / 2 / 4 / 42 | 18% steal, and five nodes in its run queue |
| Fill | 43 s | | 59 s | 30 / 36 / 43 s | 14 / 14 / 30 / 4 / 5 / 33 | Slower machine: 21% steal |
| 55 MB/s: p50; p99 | 4.8; 24 | | 3.5; 10 | 24 / 34 / 73 ms | 4 / 4 / 9 / 1 / 5 / 77 | Another, 42% |
| 250 MB/s | 6.4; 29 | 2.0; 12 | 4.2; 13 | 29 / 45 / 184 ms | 10 / 9 / 19 / 3 / 7 / 50 | That one, 54% |
| Peak, MB/s | 957 | 1,752 | 1,110 | 289 / 451 / 664 ms | 22 / 16 / 39 / 2 / 11 / 12 | 14% steal, and 13 nodes in its run queue |

| Per request: at 250 MB/s; at the peak | a40134b7 | 8d41c442, median run | 965defd, median run |
| --- | --- | --- | --- |
| Nodes' CPU time, µs | 2,063; 1,203 | 1,628; 972 | 1,364; 853 |
| Nodes' wake-ups | 18.7; 11.8 | 13.6; 9.8 | 10.7; 8.4 |
| Packets | 22.6; 18.5 | 17.8; 15.0 | 16.4; 13.8 |
| Disk requests | 12.5; 8.5 | 8.5; 6.5 | 6.8; 6.1 |

## What stands in the way

| Target | Result | Obstacle | Measurement |
| --- | --- | --- | --- |
| 965defd's p50 | 1.3 to 1.6 times | A write waits for the slowest of three votes, and 965defd for the second. [Two syncs in series are necessary](two-vote-latency.md#two-syncs-in-series-are-necessary) otherwise | One vote has a p50 of 3.4 and a p90 of 8.6 ms. Without certificates the write's p50 is 3.8 instead of 5.3 |
| Its p99 | 2.1 to 2.9 times | The same: a machine that the hypervisor pauses delays all its writes by 6 ms and a second round trip | In run 1, 30 instead of 48 ms without certificates. Run 2 did not repeat that, so this cause is less certain |
| Its peak | 0.85 to 0.90 | The machines are 88% busy, and a request still takes 1.4 more wake-ups and 1.2 more packets | Without certificates, 6 and 10% more in runs 1 and 2. The rest is not isolated; position reports and separate marks are candidates |
| 0.4 cores of the nodes per machine at 250 MB/s | 0.43 to 0.47; 965defd 0.33 to 0.38 | Each node syncs its reports, forwarded positions and `witness` file every second | 1.28 log frames per accept against 1.04 |
| Attaching within 3 s | 3.2 to 4.2 s, without an election | The median machine takes 1.1 to 1.9 s. We did not trace the last ones | Not run on 60 machines |
| A machine lost at the peak adds at most 300 ms | 262 ms in one run | The longest write without a loss varies by 900 ms between runs, so this shows little | The repair that followed took 21 s against 13, with four times the p99. Not traced |

## A cluster that fills

[The manual](../docs/scale.md#render-deadline) has the figures. With a machine lost at 78% of the quotas, the leader kept no space for its copies. Most replacements began about 85 s later, and stopped at the repair limit with 2,076 changes pending.
After the trims, the guests refilled the cluster within 20 s, and 1,736 members were still missing. a40134b7 had 742 missing at that point. **We did not find out why the replacements did not use that space first.** The larger pending limits are one candidate.
