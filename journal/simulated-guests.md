# Simulating the gateway, its guests and Raft

## Problem

The simulator linked neither the gateway nor NBD, where about 50 of the 89 known issues were. Its controllers shared one state, so none was ever stale.
The 241 scripts for those bugs took about 20 s each, and a failure could not be repeated.

## Controllers

| Option | Result |
| --- | --- |
| A model log with one state per controller | Not built. It would test the service against a second implementation of elections |
| openraft's `DeterministicRng` | Rejected by reading: a spawn outside its task-local scope panics, and RPC handlers are outside it |
| The production adapter with its own `AsyncRuntime` | Chosen |

Only three things had to be replaceable: the database, the random numbers, and the watch channel, because Tokio's wakes its receivers in a random order. The product
uses the same runtime. In the dev profile such a schedule takes about three times as long, most of it in openraft's own validation, so only a share of them uses Raft.

Two checks were wrong. Equal revisions do not imply equal states, so the check now compares the entries at each log index. And one Raft entry can hold a revert and a snapshot,
which the history took for a snapshot alone.

## The checker

Linearizability does not show a stale guest: its write is a valid write. So a guest caches what it reads, and each write names the value that it believes it replaces. The checker
takes the order of the writes from the nodes' votes, and compares the two. Reading the volume after each step would have been simpler, but such a read fences and resolves, and so hides the bugs.

Each volume is a clone with its own content, so a read shows which volume it reached even directly after a name's reuse.

| Wrong guess | Correction |
| --- | --- |
| Two replies show every chosen write | A node's vote in its own resolution is no message. A value that a guest has read also counts |
| Every revocation raises the attach epoch | On a multi-attach volume, only that of the holder's ID |
| The worker is the whole gateway | Without its process reports, no command waited for a silent gateway |

## Finds

The first 5,000 schedules, whose steps followed each other after random delays, found nothing. The two overwrites came after steps could start at a chosen message,
and after the network, the nodes and rebuilds got more weight.

| Found by | Bug | Frequency |
| --- | --- | --- |
| Directed test | The leader asked only a restarted gateway's old session, so a migration displaced its source and could not return | |
| Directed test | A write with two votes waited for witnesses that only its gateway could not reach | |
| Directed test | A valid ID of a multi-attach volume got `EPERM` for a write that had waited through a fence | |
| Random | Empty controllers accepted a claim before any node had contacted them. The rebuild lost it, and its guest overwrote a revert | 5 of 26,000 |
| Random | A migration's destination opened the export after a forced command or a failover had ended the transfer. It had no claim to displace | 2 of 38,000 |

The model of the rules could show neither overwrite: its rebuild was atomic, and so were a transfer and its destination's open.

## Guards

Text anchors broke whenever the code around them changed. A Cargo feature would have put a switch for the safety checks into the product's source, so
`check.py` replaces one function in its own copy instead. A mutant is named after its defect, which reads backwards as a guard (`if guard!("no-suspension") { suspend }`), so the converted ones were renamed.

Of the 46 guards of W1 to W9 that were tried against the first 84 directed tests, 16 survived. Most lay behind a second check, and needed a test that disables the first:
a pushed fence shows only while the heartbeats are held back.

## Pinned seeds

Six tests ran one seed each, and every changed message gave them another schedule. Two only showed that the checker tolerates an error, and went. The others are in [the findings](simulator-findings.md).
