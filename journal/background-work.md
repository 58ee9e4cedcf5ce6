# What a node does between requests

## Problem

At full size, 0.3.0 wrote more slowly than 0.2.0 even at 55 MB/s directly after a fill, and 1,000 idle nodes used 3.3 cores. We suspected background work for each of 65,536 groups.
**That guess was mostly wrong.** At 608 nodes each has 323 groups, and no periodic task is large.

## Method

`experiments/call-counts.patch` reads the thread's CPU time around each poll of a node's tasks and handlers. 60 nodes of 200 MiB on tmpfs had 323 groups each and 3,000 volumes, of which 300 filled them to 85%.
Then they received 5.4 MB/s, which is 8 accepts per second and node, as at full size. These are single runs on a machine with a load of 70 to 130. Between the two, the unchanged rows fell by about a sixth.

| CPU time of one node, µs per second | Idle | Under load | Longest poll under load, µs | Under load, after |
| --- | --- | --- | --- | --- |
| The whole thread | 950 | 8,860 | | Has other changes too |
| `Accept` | | 577 | 467 | 490 |
| `CompareDigests`, 1.5 calls per second | | **397** | 431 | **41** |
| Heartbeat | 212 | 246 | 347 | 208 |
| Planner | 88 | 94 | 229 | 78 |
| Resolution | 13 | 53 | 185 | 26 |
| Digest rounds | 2 | 29 | 239 | 20 |
| Check of the partners | 20 | 23 | 275 | 18 |
| Row grants | 20 | 37 | 411 | |

No purge or confirmation of rows ran. Grants and pending limits matter only during the fill, with 1.3 and 3.4 calls per second beside 5.4 accepts. Most of the thread's time is outside all handlers, in its 60 wake-ups per second.

On 32 machines, the seconds with many disk requests in flight belonged to single machines, while the median machine and the written bytes stayed level. So no checkpoint or scrub runs on all nodes at once.
There, 0.3.0 wrote 259,000 log frames for 99,000 accepts, and 0.2.0 110,000 for 90,000. That is the request path.

## Changes

| Cause | Change | Its own gain |
| --- | --- | --- |
| Each reply to a comparison or listing searched all volumes and nodes for newer entries | No search if the caller's revision is the highest that the node has seen | 266 to 28 µs per call, or 4% of the thread |
| Each digest round examined every group with entries | The store names the groups whose digests have changed. `Comparisons` adds those with a new entry or an open difference | Three idle nodes with 65,536 groups and 20,000 stripes: 2,746 to 2 µs per second and node |

The second costs one insertion into a set for each changed record. [The purge and the listings](bugs/purge-handles-groups-in-series.md) now handle many groups at once.

## Not done

| Option | Why not |
| --- | --- |
| A third as many digest rounds while they find nothing | It saves one of about 35 calls per second, at a load at which the CPU is idle. A write whose hints are lost would stay undetected for twice as long |
| No comparison for writes that all three members have stored | A commit mark says so only for new keys |
| The planner keeps the nodes' shares until the map changes | Open. It computes them for all nodes at each heartbeat, which by reading explains why an idle node costs more in a larger cluster |
| Counters in the heartbeat without `serde_json` | At most 0.2 ms per second |
| Freeing an idle node's caches in steps | It blocked the thread for up to 19 ms, but only once, after 10 s without a request |
