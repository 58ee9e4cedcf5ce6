# Missed copies in a healthy cluster

## Problem

A healthy cluster at saturation missed 26 to 102 copies in each run of `qblock bench overload saturation`, although no gateway
skipped any. We had guessed at skips and timeouts, and had only changed the counter to ignore superseded writes.

A log line for each miss showed the same symptom every time: the third member refused a *patch* because it lacked the base. The
gateway then tried to build the whole block, but the other members had already replaced that version. Every patch queued behind it
lacked its base too, so one refusal became a dozen misses. A second log line, on the node, gave three causes.

| Cause | Fix | Misses afterwards |
| --- | --- | --- |
| None fixed | | 56 |
| A handler that waited for a slot, or read the base of a large patch, was overtaken by the next patch of its block. Only the write of a whole block kept the order | One first-in, first-out lock for each key (`node/src/service/key_order.rs`) | 9; 100 with larger windows |
| A node checked the log's share for patches, wrote the request's whole blocks, and then found the share taken | It checks after its last wait, and stores whole blocks instead | 62 |
| A lagging member's digests always differ, also at the second comparison. It installed the newer records without payload, which dropped the bases of its queued patches, and then fetched whole blocks | It reads those keys again after 1.5 s, if it still lacks the listed version | 0 |

The counts are single runs on tmpfs and a busy machine. The last row also includes the size of the other blocks' entries in the check
of the log's share. The last fix also ended the superseded writes, 23 to 176 per run before, and the repairs that they caused.

## What failed

- Taking the key lock before the queue for log space sent a waiting commit mark to the end of that queue. A resumed node then held
  its whole backlog as pending versions. An existing test found it.
- Waiting before the repair made a node list the same buckets of both partners. It now lists a group once per round.

## Misses while a cluster fills

With certificates, `bench pressure --quota 1GiB` reported 89 to 160 misses per run, and 965defd none. We guessed that a certificate cancelled the third call.
A log line for each miss showed that all arose in the last half second of the fill, when the unspent credits of 40 connections held a node's last slots or granted rows.

| Cause | Evidence | Fix |
| --- | --- | --- |
| The third member refused the `Stage`, so all three were asked to persist. When two had, its call was replaced by a vote with an optional payload, whose reply does not show whether it was stored | 97 counted misses, and no node had accepted a record without payload | The call is not replaced. The vote follows its reply |
| Two members had credits, and the third refused the accept because credits relied on its partner's grant of rows | 16 real misses in one of three runs with nodes of 512 MiB | When a majority has the payload, that member is asked once more, in the space of a repair |

A member whose remaining slots are all retained for write-back (R15) refuses that second request too. In the simulator that needed a node within 10% of its capacity.
The test of the second fix first passed only because the partners returned their borrowed slots a few milliseconds before that request. It now delivers the request after their return.
Nodes of 1,000 to 2,000 slots did not remove the race: while a repair is expected, the limits borrow more than the slots between the two classes.

## What remains

- A third copy that is still queued when its group's epoch changes is refused (R6), and repaired. That needs a relocation under load.
- A member that is full refuses new blocks, as designed.
- A process that gets no CPU time for a second counts as silent, and is skipped.
