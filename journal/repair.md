# Repair

## Problem

A write is acknowledged by two members, so the third can miss it. Repair must find such writes at a
cost proportional to their number, while writes continue, on nodes with 60 million copies. It must
cost nothing on 1,000 idle nodes, take last copies first and never fill its receiver (R13).

Figures marked "measured" are counts from the directed tests in `crates/qblock-sim/tests/node`. No
transfer rate has been measured for this entry; everything else is reasoning.

## Record and payload together, or the record first

| Option | Consequence |
| --- | --- |
| Install record and payload in one step | A full node can install nothing, so its digests differ forever and it lists the same buckets in every round. The backlog exists only in memory. The superseded version keeps its slot. |
| Install the committed record without payload, fetch the payload later | Digests converge without space. The store's incomplete entries are an exact, durable backlog. The superseded version frees the slot that the new one needs. |

The second is built. R1 and R3 already permit it for a committed record. Its cost: until the payload
arrives the node has no version of the block at all, so an operator who rebuilds a group from this
node alone gets a lost block instead of an old one.

Nodes only pull. A holder that pushed would need a second admission protocol, and both holders
would send the same block.

## Finding the difference

Hints come first: a commit mark names the member that missed the write, and each holder keeps up to
65,536 keys per partner in memory. Measured: 20 missed writes to 10 blocks cause 10 transfers, with
digests switched off. A node that flaps 100 times and misses one write each time repairs between 90
and 110 blocks (the test's bounds).

Digests cover lost hints. Options:

| Option | Why not, or why |
| --- | --- |
| Digest of committed records | Commit marks reach members at different times, so every recent write looks like a difference. |
| Invertible Bloom filter per group | Cost is exactly proportional, but it fails beyond its size and needs a listing as a fallback anyway. |
| Merkle tree | Several round trips per difference, and memory per node of the tree. |
| 64 XOR buckets per group over accepted ballots | Built. One update per write, 512 bytes per group. |

The limit of the last option: one difference costs the listing of 1/64 of a group. On a 4 TB node
that is about 4,000 entries, or twice the size of the block itself. A second level would remove this
if lost hints turn out to be common.

Two refinements came from tests:

- A write in flight makes its bucket differ. A bucket is listed only if it differs in two successive
  comparisons. Measured: 10,240 writes by 8 writers to 512 blocks gave 237 group comparisons and 59
  listed entries.
- The first version listed both partners concurrently. Measured with 3 missed writes among 512
  blocks: 38 entries listed. With the second comparison and the listing done one partner at a time:
  19.

A node compares a group only when its own digest or the epoch has changed, or a partner reported a
difference. Measured: no comparison in 60 idle seconds. Both sides wait for durability before they
send a digest; otherwise a crash could undo an equality that the partner remembers.

While a node drops a deleted volume, all its buckets differ from those of a partner that has
finished. Comparisons were therefore ignored until both were done, which
[starved repair](bugs/deletions-starve-repair.md). They are now postponed by one round at most.

## Order and pace

The queue is per group, because the number of reachable copies is a property of the group's other
members. Asking both partners about each block would be exact, but it doubles the messages and gives
another answer only when a partner's copy is damaged too. Repair stops at `repair_limit`; a last copy
may use the recovery reserve and is not paced.

The pacer halves the transfer rate every 100 ms while more than 1% of foreground requests exceed
3 ms, and otherwise raises it by half. Its floor of 16 MiB/s per receiver comes from the target of
replacing 4 TB in 30 minutes over about 200 receivers (11 MB/s each); fewer turned out to be active, so
replacements now get four times that (`scale.md`). A fixed rate was rejected: it is
either too slow on an idle cluster or too fast at peak. [The present pacer](repair-pacing.md) also sees the network.

Scrub starts at a random group after each start instead of storing a cursor. A node that restarts
often still covers all groups in expectation, and no journal write is needed.
