# What 1,000 nodes and 60 machines showed

Hardware and current figures are in `docs/scale.md`, and later work in `studio-run.md`. The reports of these runs are in
`benchmarks/results/scale/` at `b706ca5`. The sections up to "One slow machine among 60" describe
the first runs. High water and the six-machine runs are from
`cc3f4e0`, rack loss from `4428455`, and footprint, boot storm and growth from `8cd19e3` plus the change
that became `9d5b805`. The first two were built just before their rebase. The runs from 6 to 60 machines
and the destroyed machine are from `b197e5a`.

## An admitted write hung on a full cluster

The first run from 80% to full on 60 machines (`cc3f4e0`) refused 21,836 writes with `ENOSPC`. Another 57
waited for a minute and failed with `EIO`. The logs were gone, so the cause comes from reading the code. A
write that a full member will miss asks both holders for a permit. If a holder has just closed the
connection to revoke credits (544 times in that run), the write released its reservation and reserved
again as a new block, which a full node never grants. Other stripes of the request could be committed by
then, so it broke promise 4.

| Option | Problem (reasoning) |
| --- | --- |
| Take all permits before the first accept | A request larger than the write-back share waits for itself |
| Fail with `ENOSPC` | Correct only for a request of one stripe |
| Stage again from the space for admitted writes (chosen) | One more field in `Stage` |

A simulator test fails without the change. The next run had 20,081 refusals and no other error.

## Repair caused relocation

After the loss of a rack at 90%, the survivors are 93.8% full on average, so none needs to cross high
water, and each planner already preferred receivers below the water marks. We expected no relocation. But
hundreds of planners chose from reports up to 5 s old, and a receiver accepted up to its repair limit.

| | Fullest receiver | Above high water | Relocated | Repair |
| --- | --- | --- | --- | --- |
| The receiver checks the repair limit | 97.7% | 131 nodes | 653 MiB | 11.0 s |
| The offer carries the mark that the planner expects (chosen) | 94.9% | 0 | 0 | 10.9 s |

Fresher reports were rejected by reasoning: every planner fetches one entry per node, which is already
quadratic. A refusal returns the receiver's current space, so the planner corrects itself for one message.

## Startup

A profile of `cluster up` with 1,000 nodes under heavy other load (32 s) showed three things.

- "Ready" was wrong. A node without the map belongs to no group, so it abstained from none and counted as
  up. It now reports that it needs the map.
- The leader built and encoded 65,536 entries for each node. The controllers had used 12 CPU seconds when
  the command returned, and use 4.7 to 6.2 now that they encode once per revision. Fetching the map from
  other nodes would scale further, but a node's first map should not depend on a peer's word.
- About 40% of all CPU time was the TLS library's entropy initialization, 35 ms per process. Nobody had
  guessed that. It is linear, so it stays.

## Found by reading, gains not measured separately

- Each NBD connection looked up the catalog by itself. A restarted gateway with 100 guests could fetch the
  whole map 100 times. Concurrent lookups now share one call.
- A planner walked all groups in one step on the thread that serves writes. It now yields every 1,024.
- A node stopped for good once the cluster state outgrew its journal's snapshot area: 2 MiB on small nodes,
  while the catalog's limit was 100,000 entries. Growing the area would take space that a full node lacks,
  so the leader refuses new volumes and snapshots instead. A node that joins later with too small an area
  still stops.
- fsck missed a change that the members had decided but the controllers had not yet recorded, and would
  have counted the leaving member's copies as missing.

## Measuring

Listing every node in turn and merging the lists gives false alarms: a copy can move from a node not yet
listed to one already listed. The tracker uses fsck's check of one group, which repeats if the members
changed. A missed write also looks like a lost copy, so half of the volumes get no writes and must be exact.

The first condition for the end of the high-water scenario, "no node is above high water", never became
true on an overloaded machine, although every node was below it at rest. The likely cause is overwrites in
flight: one of 1 MiB takes 2% of a 64 MiB node. Each pressured node now has to be seen below its water mark once.

## One round trip against stage-then-accept

With a 2.2 ms round trip, staging costs 1.6x in 4 KiB latency and 1.5x at 64 KiB, where the second round
trip carries no payload. Uniform 64 KiB throughput falls only 7%, because the network's bandwidth limits
it. The skewed mix loses 34%, presumably because a hot block has one version in flight, so latency limits
its rate. Credits have a price on small nodes: while 25 gateways filled 1,000 nodes of 256 MiB,
reservations took up to 8% of the capacity.

## One slow machine among 60

Throughput per machine was 75, 84 and 78 MB/s on 6, 15 and 30 machines, and 55 on 60. That looked like a
limit of scale, but the first second of each 60-machine run had 70 to 74 MB/s. Afterwards p50 fell from 53
to 21 ms while p99 rose to a second: a few stalled requests occupied most of each generator's depth.

One machine reached only a third of the median rate at depth 1, and had 37% steal time at the peak. With
only its role and that of the controllers' machine exchanged, throughput was constant at 72 MB/s. That run
was between the second and third ordinary runs, which had 55 and 57.

We expected a quorum of two to hide one slow member. `status` was sampled in the destroyed-machine run.
Before the failure, the slow node's required copies rose from at most 94.6% to 96.5% under overwrites
alone. In the next seconds replica set changes began, and its repair waited for space. The rest is reasoning
from the code: a node that lags keeps both versions of a block until the commit mark arrives, and each of
60 gateways may queue 64 MiB for it. Once it counts as full, writes that it misses need permits from both
holders, and relocation adds to its load. We did not measure which of these the writes waited for.

With a machine destroyed 4.6 s into the peak, throughput fell to 2.75 GB/s and returned to about 4 GB/s
within 7 s. `status` showed the node as down after 3 to 5 s. All 59 instances verified their data.

The first attempts at these runs were lost to a driver that used a timetable. It stopped nodes while other
instances still verified, and destroyed the machine 6 s after the writes had ended. The 13 of 60 instances
that finished had 88 MB/s each, which would have met the target. Waiting for every instance's exit, and
for the `peak_64k` log line, fixed both errors.

## Comparing sizes on the same machines

Machines differ by a factor of two, and 60 of them always include a slow one, so six other machines were no
fair baseline. Splitting the same 60 into ten clusters of six gave 0.81x at `a9a510a`, and 0.88x at `8458209`
on another 60. Permits no longer exist (`write-back-space.md`), and throughput now stays constant during a
run. Method and code changed together, so we cannot attribute the gain from 0.73x.

`perf` on three machines at the peak: 34 to 45% idle, 17 to 21% in the tunnel, 25 to 31% in qblock. The rest of
the loss is probably smaller batches, with 59 peers for each gateway and tunnel instead of 5. Latency at depth 1
has a simpler explanation (reasoning): among six machines, half of all groups have a member beside the gateway,
so the write waits for the faster of two remote replies instead of the second of three.

## Limiting a slow member's backlog by age

At the peak the longest write grew by half a second per second. A slow third member's queue grows until it has
64 MiB per gateway, and a group with two slow members must wait for it. `experiments/backlog-age.patch` skips
a member that is 250 ms behind, unless the quorum needs it. One run each at `ba3e020` against `a9a510a`, at
depth 64; a slow machine had a cap of 1 Gbit/s. Cells are MB/s, median p99 and longest write in ms.

| Cluster | 64 KiB, without | With the limit | Workstation mix, without | With the limit |
| --- | --- | --- | --- | --- |
| 60 machines | 4772, 143, 1573 | 4709, 128, 1581 | 2519, 176, 2753 | 2211, 285, 5800 |
| 15 | 1320, 177, 1180 | 1304, 153, 905 | 759, 227, 1057 | 682, 307, 885 |
| 15 others | 1414, 132, 1090 | 1304, 254, 1409 | 464, 2073, 5177 | 689, 389, 1835 |
| 15, one slow | 1308, 181, 1974 | 1280, 281, 1196 | 756, 186, 449 | 729, 461, 1130 |
| 15, two slow | 616, 1352, 3916 | 907, 938, 2671 | 550, 367, 840 | 529, 635, 1720 |

It helps with two slow machines, and no node of the small clusters reported a lack of space. But the mix became
worse in four of five clusters, and up to 13 times as many blocks needed repair. A skipped member makes the write
take two phases, and then lacks the base of the next patch. Rejected; an age of 1 s was not tried.

## Repair of one node

The estimate of 36 to 59 minutes for 4 TB came from the loss of a rack, where 40 nodes shared each machine.
Reading the code gave three limits: 18 effective partners (`placement.md`), a fixed half of the blocks from each
survivor, and a pacing floor of 16 MiB/s that assumed 200 receivers while only 72 were active. `24c4088` and
`d289665` stagger the placement, fetch from the survivor with fewer pending calls, and give replacements four
times the paced rate. We measured only the result, 2.2 to 2.5 GB/s, and not each gain. The cost: p99 during the
loss of a rack was 163 and 196 ms, against 129 before on other machines.

## Congestion under the workstation mix

We first blamed the hosts' disks for a p99 of seconds in the paced mix. Wrong guess: it recurred in every run on
one set of machines, whose mean read took at most 2.3 ms. The nodes' counters show a loop instead. Totals of whole
runs on 60 machines:

| Run | p99 | Patches expanded on the node | Whole blocks demanded | Reads to rebuild or cache a block |
| --- | --- | --- | --- | --- |
| `a9a510a`, 6 s phases | 52 ms | 66,000 | 46,000 | 34,000 |
| `8458209`, 4 s phases | 1,065 ms | 104,000 | 136,000 | 114,000 |
| The same | 1,991 ms | 146,000 | 173,000 | 170,000 |
| The same | 2,720 ms | 212,000 | 174,000 | 261,000 |

Pending patches may take an eighth of the log, 4 MiB on these nodes. Beyond that a 4 KiB write costs 64 KiB or
more, which delays the commit marks that would free the log. A closed loop limits the writes in flight and
reaches a higher rate. The two commits ran on different machines, so a regression between them is not excluded.
[Early commit marks](lagging-member.md) later removed the loop.

## Three suspected regressions

Single runs of `7f063ad`, with the `profiling` build and on other machines than those of `8458209`, were worse in
three figures. We suspected the row grants (R16), credit recall and retained slots. All three guesses were wrong.

| Separate machines | `7f063ad` | `8458209` and `a9a510a` |
| --- | --- | --- |
| A machine destroyed at the peak of 60: longest write | 11.5 s | 1.6 s |
| Repair after the loss of one node | 1.5 GB/s | 2.2 to 2.5 GB/s |
| High water on 1,000 nodes: p99 during against before | 2.14x | 1.06x to 1.52x |
| Throughput per node from 6 to 60 machines | 0.92x | 0.88x |
| p99 of the workstation mix at 34 MB/s per machine | 80 to 160 ms | 1 to 2.7 s |

We compared release builds of `9ca45ab`, from before R16, and `a08e8d2` on the same 20 machines.

**Repair.** A lost node of 8 GiB at 87% took 5.7 s with the old commit and 5.6 s or less with the new one, at a
sampling interval of 0.5 s. Both copied more than half in the first 1.5 s, and the last tenth at the rate of about one machine.

**High water.** Two clusters of 400 nodes on ten machines each exchanged their commits. Cells are p99 in ms.

| Machines | `9ca45ab`: before, during | `a08e8d2`: before, during | With the fix below |
| --- | --- | --- | --- |
| First ten | 23.4, 20.5 (0.87x) | 16.6, 21.9 (1.32x) | 8.1, 11.5 (1.42x) |
| Second ten | 14.4, 26.1 (1.81x) | 13.4, 26.0 (1.93x) | 27.3, 21.9 (0.80x) |

The ratio follows the machines. In the run with 0.80x, up to 37% of the load generator's machine was steal time before
the failure, and 1% during it. The new commit moved 1.39, 1.23, 1.60 and 1.30 times the minimum, and the old one 1.31 and
1.22. The 1.60 includes 91 MiB of early replacement, and 126 MiB that moved 8 s after the recovery, probably a rebalancing.

### The stall after the loss of a machine

With one node of 20 stopped by `SIGSTOP` at the peak, the longest write took 6.4 s with the old commit and 6.8 s with the
new one. A log of every slow write showed that all 830 slow quorums had the same two members: the stopped one, and the
node of a machine that later showed 40% steal time. So the 1.6 s run probably had no such machine. There were two mechanisms.

1. The slow node is the third member of most writes, and has up to 30 MB queued on each connection. Once a quorum needs
   it, each of the write's three round trips waits behind that backlog.
2. Its commit marks waited for its reply, and then behind the backlog again. It kept both versions of every overwrite
   in between, which filled the free tenth of 2 GiB in a second. It then refused the writes that had no other quorum.
   Over all variants, the three runs with more than 2,000 refusals had longest 64 KiB writes of 6.4 to 8.5 s, and the three with fewer than 50
   had 1.3 to 2.4 s.

For a repeatable slow member, we capped one machine in each of two clusters of ten at 1.5 Gbit/s. Cells are the longest
64 KiB write in seconds, one run per cluster, and the nodes' refusals for space where they were recorded.

| Variant | 2 GiB nodes | 768 MiB nodes | Refusals, 768 MiB |
| --- | --- | --- | --- |
| Early commit marks for patches only | 3.1, 2.1 | 2.9, 3.7 | 2,010; 1,090 |
| **Early commit marks for all writes** (chosen) | 2.9, 2.8 | 1.7, 2.7 | 62; 47 |
| The same, and a second connection for writes that need the lagging member | 2.5, 2.0 | 2.4 over both | 26; 53 |
| A second connection for those writes and for the marks | 1.8, 3.4 | | |

The early mark removes the second mechanism by deleting one condition. `experiments/priority-connection.patch`, the
last row, addresses the first. It lowered the median machine's p99 from 740 to 900 ms to 390 to 660 ms with 2 GiB nodes,
but not reliably the longest write: the link's queue is shared, and a write that is already queued stays there. Without any
change to the marks it gave 8.5 s on the 20 machines. We rejected it, since it adds a connection without credits to the write
path for that gain. The first mechanism remains.

## The final runs against `9ca45ab`

`a34f55c` reached only 0.67x to 0.80x from 6 to 60 machines, and its longest write after the loss of a machine was still
13 s. We ran `9ca45ab` once on the same 60 machines (`same-machines-9ca45ab.jsonl`), near the end, when they had become
about a quarter slower at depth 1 for both commits.

| | `9ca45ab` | `a34f55c`, three runs |
| --- | --- | --- |
| 64 KiB: ten clusters of 6; one of 60, MB/s | 6226; 4077 (0.65x) | 6747 to 6999; 4548 to 5421 |
| Workstation mix, the same | 3525; 2526 (0.72x) | 4254 to 4403; 3160 to 3400 |
| The mix at 34 MB/s on 60: p99 of the median machine | 1,004 ms | 40 to 54 ms |
| A machine lost: longest 64 KiB write | 11.7 s | 11.2 to 13.1 s |
| The same: refusals for space; whole blocks demanded | 14,753; 146,026 | 19 to 900; 44,997 to 65,006 |

By this one run, neither miss is a regression. The machines of `8458209`, with 0.88x and 0.85x, had a third of the bandwidth per stream,
and a longest write of 1.6 s. The [early commit marks](lagging-member.md) are the likely cure of the congestion and of the refusals.
**They did not shorten the longest write on 60 machines**: we had expected that from the runs on 20, where it coincided with the refusals.

The CPU shares at the peak were not measured again. At `8458209` about 40% was idle, 20% the tunnel's and 28% qblock's.

## Open

- Writes wait behind a slow member's backlog once a quorum needs it. Nothing slows the clients down to that member's
  rate, and the limit of 64 MiB applies to each gateway thread, so it grows with their number. A limit per node is the next candidate.
- The loss of throughput from 6 to 60 machines is not isolated.
- The last tenth of a node's repair takes up to half of its time.
- Repair does not yield to a saturated network or machine.
- A second `rack-loss` run and possibly a third `high-water` run of `8458209` were lost with their machine before
  we had read the reports, so their outcome is unknown.
