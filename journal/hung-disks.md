# Hung disks

## Problem

With its filesystem frozen, a node kept sending heartbeats. It stayed `up`, was never replaced, blocked `fsck`,
counted as healthy in maintenance checks, and grew past 1 GiB, because every request waited and every timeout
opened a new connection.

## Detection

| Option | Why not, or why |
| --- | --- |
| The log's durable position does not advance | Misses reads and compaction, and an idle log does not advance either |
| A periodic probe write | Wakes 1,000 idle disks, and a deep queue makes a slow disk fail it |
| The oldest operation exceeds a timeout | A saturated disk has old operations too |
| Operations are pending and none has completed (chosen) | Measures progress. Two counters per operation, and no clock on the I/O path |

Reads and modifications are counted apart, because a frozen filesystem still reads. The watchdog counts its own
samples, one per second, so a paused process does not blame its disk. Four samples make a disk hung.

## Reaction

A refusal in each handler, and a new liveness state in the controllers, would have touched every consumer of both.
Instead the node closes all connections and refuses new ones, and its heartbeats, which name the cause, do not count
as contact. Quorums, `fsck`, maintenance checks and replacement already handle a crashed node. It also stops
merging cluster state, which it could only queue. When an operation completes it serves again as the same
incarnation, and repairs what it missed.

The cost: a node whose writes hang but whose reads work no longer serves reads.

## Result

With `fsfreeze` on real processes, one run each:

| | Before | After |
| --- | --- | --- |
| Memory after 3 GiB of overwrites | Above 1 GiB | 87 MiB, constant after the first seconds |
| State 60 s later, with a grace period of 15 s | `up` | `dead`, in no group, and named in `status` |

Memory until the detection is bounded by the clients' windows, so the first row is the gain of both.
