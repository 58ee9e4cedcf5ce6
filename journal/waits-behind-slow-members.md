# Who waits for a slow member

## Problem

Beside a slow node, the longest writes took ten times the median, and a light volume's large writes waited for a third member that they did not need.

## Method

The simulator, with the `explore` test of `experiments/age-scaled-windows.patch`: six nodes with disks of 100 MiB/s and three gateways. Twelve heavy volumes write 64 KiB at depth 16.
Six light ones write 4 KiB, 64 KiB or 1 MiB a few times per second. One disk then falls to 10 MiB/s, and after 8 s another node is paused. Each cell is one run's longest write, in ms.

| | Heavy, healthy | Light 1 MiB, slow disk | Heavy, slow disk | Light 64 KiB, both faults | Heavy, both faults |
| --- | --- | --- | --- | --- | --- |
| Before | 422 | 733 | 3,530 | 341 | 3,874 |
| Bursts, and windows that grow with the wait | 422 | 87 | 3,886 | 630 | 3,401 |
| **Bursts, and the oldest wait first** | 204 | 90 | 3,225 | 303 | 2,767 |
| All three | 204 | 1,732 | 2,971 | 621 | 2,303 |
| Twelve gateways, before | 529 | 94 | 1,219 | 393 | 6,388 |
| Twelve gateways, all three | 207 | 89 | 1,547 | 1,075 | 3,090 |

With one node paused and no slow disk, the longest heavy write fell from 492 to 236 ms.

## Options

- **The oldest wait first.** A write whose volume lags waits until some of its third copies are sent. Those had one turn in eight, so every later request overtook it.
  They now go first while that write has waited longer than the volume's required requests. This halves the longest write of a saturated cluster, also of a healthy one.
- **Bursts.** A volume's share of the lag falls to 128 KiB on a slow node, which one large write exceeds. A volume that was idle on a connection may now queue 2 MiB, while the connection's third copies are below 16 MiB.
- **Windows that grow with the wait: rejected.** A closed-loop load collects on whichever volume is behind, and equal windows never drain it. Multiplying a grant by the wait over 500 ms, at most by 8, serves the gateways in roughly the order of arrival.
  But it also multiplies the node's smallest grant, so the node's queue grows, and light volumes wait two to three times as long.

`bench overload slow-and-silent --quota 768MiB --duration 3s` on an idle guest, one run each:

| | Longest heavy write, ms | Longest light write | Light p99 | Heavy MB/s |
| --- | --- | --- | --- | --- |
| Before; in another series with 1 GiB | 3,424; 8,028 | 436; 385 | 315; 354 | 121; 99 |
| **Bursts, and the oldest wait first** | 3,228 | 479 | 319 | 112 |
| All three | 2,408 | 375 | 324 | 171 |
| All three, by the square of the wait over 250 ms | 2,007 | 377 | 334 | 97 |

These runs do not separate the chosen rules from the noise. Each gateway thread there has about one heavy volume, so the rejected rule is the one that applies.

## What remains

- **The longest light write beside a slow and a silent node misses 200 ms.** The slow node pauses for 180 ms and runs for 20. A write that needs its vote also needs it to
  [store positions](two-vote-latency.md). The figures fit two such pauses: the node would have to finish both steps within one run, behind the requests that arrived during the pause. We did not trace those writes.
- **A second pause directly after a long one delays heavy writers.** The first pause has raised the connection's mean latency, and a node counts as stalled after four times that.
  One run had a write of 763 ms, of which 735 were this wait. It is what bounds the debt of a node that pauses repeatedly.
- **A first pause or a kill adds almost nothing.** In `bench overload node-failure`, the longest write took 37 and 41 ms while healthy, 43 and 40 with a node paused, and 35 and 43 with it killed.
  128 requests in flight at about 9,000 per second give a mean of 14 ms, so the target of 25 ms needs a higher throughput.

## All scenarios, before and with pacing

`qblock bench overload SCENARIO --quota 1GiB`, with phases of 2 to 3 s, in two separate guests. The later series is a profiling build of an intermediate commit, whose ID we did not record.
It has [pacing](paced-writes.md), but not [the nodes' CPU affinity](write-trace.md#the-node-that-pauses) of e82d323a. A comma separates two runs.

| Scenario | Measure | 136a0667 with tracing | With pacing |
| --- | --- | --- | --- |
| `large-writer` | Light p99 on the same; another gateway, ms | 4.6; 4.7 | 4.6; 3.8 |
| | The writer alone, MB/s; its shares | 737; 59%; 55% | 793; 55%; 55% |
| `node-failure` | Longest write while healthy, ms | 37 | 41, 32 |
| | Killed; paused; paused with the controllers | 35; 43; 42 | 36, 34; 44, 42; 39, 50 |
| `slow-and-silent` | Longest light write; light p99, ms | 385; 354 | 391, 393; 371, 299 |
| | Longest heavy write, ms; heavy MB/s | 8,028; 99 | 2,998, 3,604; 91, 100 |
| `excess-load` | Share of the peak: mixed; writes of 256 KiB | 93%; 98% | **80%**; 95% |
| | Gateway memory, MiB | 2,941 | 3,076 |

**The mixed load missed its target of 90%** in the later series, against a peak of 15,671 requests per second. That is one run with phases of 3 s; we neither repeated it nor examined the cause.
Reads of 1 MiB reached 136% of their measured peak, so that peak was not their limit.

## A gateway's memory at tenfold overload

A temporary counter in the allocator followed `bench overload excess-load` with nodes of 512 MiB, on a busy machine.

| Load | Allocated, MiB | Of that | Resident, MiB |
| --- | --- | --- | --- |
| Idle, after writes of 1 MiB | 270 | 241 in the 240 connections' input buffers | 618 |
| Mixed requests | 448 | 365 in input buffers | 1,055 |
| Writes of 256 KiB | 352 | 324 in input buffers | 1,372 |
| Reads of 1 MiB | 839 | 723 in blocks, most of them cached | 2,122 |

The allocated memory stays within the limits of the input and the cache, which add up to 1.5 GiB. Earlier analyses had left out the cache of 1 GiB.
The rest is the allocator's. Each size class keeps the huge pages of its own peak, as long as one buffer in them is in use.

| Allocator | Peak resident, MiB |
| --- | --- |
| Default | 2,187; 2,122 |
| Free memory is returned at once | 2,089 |
| The same without huge pages | 1,280 |

Huge pages stay, because [page faults delay requests](copies-and-polling.md). The manual now states the limit with that overhead.

**Wrong guess.** Reads at tenfold overload reached only a third of their peak rate, which looked like a collapse of the gateway. The load generator had buffered 15 GB of replies before it verified them.
