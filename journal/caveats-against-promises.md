# The manual's caveats, checked against the promises

## Problem

A documented limit is no fix for a broken promise. Each row of "Limits" in `docs/guarantees.md`, the README's limits, and the sentences
of `docs/` that name a failure were compared with the five promises, by reading. The rows about `ENOSPC` are not covered here.

| Caveat | Verdict |
| --- | --- |
| A deletion that no node has heard of gives `EIO` | Broke promise 3. Fixed by [signed updates](signed-entries.md) |
| With both partners of a node down, reads can get `EIO` | Broke promise 3, because it hit groups with a majority too. [Fixed](unclean-detach.md#floors-beside-groups-without-a-majority) |
| Without controllers, a new gateway cannot read a snapshot of their last second | Hides no block. Either the volume still shows it, or an overwrite has stored the entry on a majority of its group. The command stores the name on two nodes, and a gateway without a leader asks all. The row now says that |
| A gateway that is cut off from the controllers is fenced | Its writes in flight were not acknowledged (promise 1) |
| A read through another gateway waits up to 3 s | Costs time only |
| Over TCP, an unanswered write can take effect late, and a proxy hides a closed connection | That write was not acknowledged, and NBD has no client identity. The default is a Unix socket |
| A rollback whose witnesses are all unreachable | Outside the fault model |

## A wrong volume under a reused name

The third row led to a fault that no caveat named. Without a leader, a gateway asked the nodes only if no controller's copy had the
name. A lone follower that had missed two renames gave the name to the previous volume, and the guest read that one.
A gateway without a leader now always merges the state of all reachable nodes, as it already did when no controller answered.
