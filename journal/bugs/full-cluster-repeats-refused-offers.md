# The nodes of a full cluster spend their time on refused offers

Found by the [deadline benchmark](../../docs/scale.md#render-deadline) with 608 nodes on 32 machines.

## Symptom

| One run of `a40134b7` | While filling | In the 40 s after the first `ENOSPC` |
| --- | --- | --- |
| A probe's read; overwrite, median | 14; 20 ms | 39; 105 ms |
| User time of a machine's 19 nodes | 0.46 cores | 1.58 cores |
| Pending changes | Under 30 | Mostly 1,500 to 2,100, for 14 MB/s of moves |

In a longer run, the pending changes ended after 30 s, with the last free slots. The medians of its two minutes were 6 and 16 ms.

## Cause

By reading; no node was profiled. All 608 nodes offered groups to the few that had reported some free slots. After each refusal, a sender tried the next one,
and its budget counted only completed moves. Each result started a plan, which tested the failure domains of every node for every replica set, on the thread that serves requests.

## Fix

In an evenly full cluster, a node makes no further offer after a refused one until it has fetched the receivers' space again, which is every 3 s at that size.
A plan tests a receiver's space before its failure domain.

In one run with this fix and other changes, the medians were 9 and 13 ms while filling, and 4 and 11 ms once full. The pending changes fell to 50 within 15 s, and then to 0.

## Test

`repeats_refused_relocation_in_full_cluster_only_with_new_candidates` in the node's planner.
