# The cost of certificates on separate machines

## Questions that need separate machines

On one machine a third vote is almost never late, so it cannot answer these:

1. Seven machines: is the peak of 494 against 818 MB/s [in one run](studio-time.md#a-slow-disk-and-a-lost-machine) real when the versions alternate, and do certificates cause it?
2. Thirty machines, the fewest that have several slow ones: how much of the gap to 965defd remains without any certificate, which calls of a witness round
   make it slow, and do a deadline from the typical vote or witnesses on faster hosts close it?
3. Sixty machines, because the leader kept its term on thirty: does the shared update keep it there, and what does the rule by host latency gain at full size?

## Method

One profiling build changed its variant every one or two seconds on all machines, and traced each write and call (`experiments/certificate-variants.patch`, on 8950e675; that of the sixty machines had the rule below instead). Each variant had 5 to 10 s.
Latencies are in ms, of writes of at most 64 KiB on the median machine, from their start in the gateway. The variants *without* something are unsafe, and only bound the gain.
The machines have 4 cores. The hypervisor took 5 to 15% of the seven, 22 to 28% of the thirty and 17 to 20% of the sixty, and up to 70% of one. The traces of 21 of the thirty and 52 of the sixty were fetched.

## Seven machines

Each has one node and a gateway with 64 KiB writes at depth 64. Cells are the MB/s of two phases of 4 s, in the order of the runs.

| 8950e675 | 965defd | 8950e675 | 965defd | 965defd | 8950e675 |
| --- | --- | --- | --- | --- | --- |
| 695, 699 | 652, 365 | 437, 361 | 823, 788 | 792, 775 | 634, 599 |

One machine was slow during the second and third run, in which both versions skipped copies. The others give 0.83, not 0.60. Within one cluster, the rate was 643 MB/s with certificates and 767 without: **they are the whole gap.**

## Thirty machines

*m* is the median time of the second vote. Calls are `StorePositions` per write.

| Variant | 250 MB/s: calls; p50; p99 | Peak: calls; p99; writes per second against the first row |
| --- | --- | --- |
| 8950e675 | 2.47; 29; 178 | 2.04; 345; 1 |
| **Without certificates** | 0.05; 12; 110 | 0.07; 256; 1.28 |
| The positions follow 3*m* after the start, as in the next four rows | 2.44; 34; 195 | 1.99; 322; 1.04 |
| All three witnesses at once | 2.74; 26; 135 | 2.63; 366; 0.97 |
| The witnesses on the fastest hosts | 2.32; 26; 159 | 2.10; 321; 1.03 |
| Without the voters' calls | 1.70; 25; 149 | 1.43; 305; 1.07 |
| **Without the witnesses' calls** | 0.86; 27; 173 | 0.66; 293; 1.15 |
| 5*m* | 1.58; 29; 184 | 1.51; 344; 1.03 |
| 5*m*, the fastest witnesses, and no wait for a slow host | 1.67; 23; 158 | 1.26; 331; 1.05 |
| 8*m* and the fastest witnesses | 1.36; 26; 186 | 0.98; 393; 1.08 |

965defd then had a p50 of 12 ms and a p99 of 66 in a short run of its own, and a peak of 542 MB/s against 607 for the mix of variants, because it waited for the slowest machine.

**Wrong guess: the number of calls is not what delays a write.** A round of two calls instead of six leaves the p50 and p99 nearly unchanged, and recovers half of the peak. A write needs the slowest of three members
or a second round trip, and [two syncs in series are necessary](two-vote-latency.md#two-syncs-in-series-are-necessary).

A replay of the traced votes, with each further call's latency taken from the next call to its host, compared rules without the machines' noise. It ignores the load of the calls.

| Rule, at 250 MB/s | Writes that start a round | p50; p99 |
| --- | --- | --- |
| Without certificates | 0 | 11; 63 |
| Every write stores positions at its second vote | 100% | 21; 91 |
| Wait for *t*, the time of the second vote (8950e675) | 34% | 22; 120 |
| The same with the fastest witnesses, as in all further rows | 34% | 22; 115 |
| Wait for 2*t* | 20% | 22; 134 |
| **Until twice the mean latency of the members' hosts, from *t* to 4*t*; not at all for a slow host** | 19% | 22; 110 |
| Until three times that mean, and a higher threshold for a slow host | 10% | 22; 134 |

So no rule comes near the latency without certificates, and the one choice is how many rounds to spend. [An earlier attempt](studio-time.md#when-a-write-should-store-positions) predicted by node, from one reply per second. A host has ten times the samples, and the slow ones stay slow for minutes.

## Sixty machines

| Variant | 500 MB/s: calls; p50; p99 | Peak: calls; p99; writes per second against the first row | Rounds that ended before the third vote |
| --- | --- | --- | --- |
| 8950e675 | 2.02; 12.3; 87 | 1.87; 235; 1 | 43 to 47% |
| **By host latency** | 1.38; 12.5; 82 | 1.29; 284; **1.07** | 64 to 66% |
| Three times the mean | 1.19; 10.7; 93 | 0.94; 270; 1.10 | 74% |
| Without certificates | 0; 6.0; 52 | 0.06; 159; 1.32 | |

The rule by host latency also asks the third witness only after twice the mean of the first two; that was not measured by itself. It saves a third of the calls, and the p99 at the peak is a fifth higher.
With equal hosts it is the previous rule. Three times the mean is not: it would delay each write beside a member that has just been paused, whose target is already missed.

On one idle machine with six nodes, the two rules alternated every 0.5 s. The p50 was 1.66 and 1.64 ms at 241 MB/s, 2.12 in both at 311, and 2.38 and 2.37 at 179 with one node down.
Under 0.1% of the healthy writes started a round with either. That run's summary of the p99 by rule included large writes, and is void. **The case of one node down gains nothing.**

## Rejected by argument

| Design | Why not |
| --- | --- |
| The same three witnesses for all nodes, so that a round has four calls and the writes share them | Each would take thousands of calls per second, the slowest would delay every round, and two failures would end all confirmations |
| Witnesses per group | A start would need two replies for each of its replica sets |
| One witness per certificate, and all three per start | The loss of one host with a partner and a witness would need the operator |
| The voters call their witnesses, and so share calls among gateways | A further hop. A node has 30 certificates per second at the peak, so few overlap |

## What stands in the way

Certificates cost a quarter of the peak on these machines, of which this rule recovers about a quarter. They double the p50 at light load, and raise the p99 by 60%.
Without them a write has the latency of 965defd, and a machine that is restored from an image can return old data.

With this rule, `planner::keeps_space_from_new_blocks_for_copies_of_removed_node` and `..._of_node_within_grace_period` failed on one intermediate commit, and passed there with the previous rule.
Their message is that of [an open bug](bugs/no-space-for-missing-copies.md#a-large-group) that depends on the message order. Both pass on a later commit, where 1 of 14 runs with other seeds failed, about the rate that was known.
