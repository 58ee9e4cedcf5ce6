# What needs cluster version 5

Commit `8950e675` is release 0.3.0, with cluster version 4. The next commit was written as if that release did not exist, and changed messages and stored
types without a version. Beside it, a controller of 0.3.0 exited at the first command. This entry records the audit of that difference.

## When a new cluster gets version 5

| Option | Why not |
| --- | --- |
| The default of an empty state | Empty controllers that await a rebuild would announce 5 to a cluster that can still roll back |
| At the first registration | One emptied node beside lost controllers suffices for that |
| A separate command before the placement | It issues a revision, which changes every simulated schedule for no gain |
| **With the placement** | Chosen. The leader has then asked the configured nodes for an earlier map. A process that has reported only version 4 keeps the cluster there |

## The audit

The golden schemas name the changed types. The changed meanings come from reading the whole difference.

| Change | Decision |
| --- | --- |
| Audit tables, `DeferSeal`, the reload's checkpoints | Need version 5. At 4, the code of 0.3.0 runs |
| Three journal records | Need version 5. The journal applies them in memory at 4, and logs their result after the state that has version 5. One gate replaces a check at each writer, and a reservation that precedes the finalization still gets its record |
| Lower pending versions in `ListDifferentEntries` | Need version 5. 0.3.0 decodes them, but stores them concurrently, so a lower one could take the last free slot from the higher |
| The joining node replaces the witnesses | Needs version 5. It relies on rebooted members that await a comparison, which those of 0.3.0 do not |
| That wait, and `VoteOnAborts` | No version. The wait is the obligation on which version 5 relies, and a restored node can have forgotten the finalization. The method lifts the wait, and is sent only after a refusal |
| `HeartbeatReply::encoded_state` with a partial update | No version. 0.3.0 merges it like any other update |
| Retention of expired reservations without a timeout | No version. The client's side is unchanged |
| The store's order of a copied block and its frame, first writes, growth steps | No version. Neither the format nor recovery has changed, so 0.3.0 recovers what this build does |

The wait has a cost in a mixed cluster. A voter of 0.3.0 cannot lift it, so its abort waits if the leaving member has rebooted, and both the other voter and the joining node are down.

`Cluster::merge_state` ignored an update that raised only the version. Such a node used version 5 without having logged it. That now counts as a change.

## Tests

`tests/bugs/upgrade/rolling_upgrade.py` and `rollback_after_rebuild.py` run the real executable of 0.3.0. So did the scripts that saved `*-0.3.0.tar.gz`.
The earlier archives of that name came from a later build, which was never released.
