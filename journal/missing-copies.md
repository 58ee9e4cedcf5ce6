# Space for missing third copies

## Problem

A node came back with an empty disk while clients wrote until `ENOSPC`. Its partners filled up and relocated groups to it,
because it was the emptiest. Its own groups then no longer fitted, and stayed at two members although no capacity was lost.
Repair outranked new blocks only by the 1% between their limits, and only if it was faster.

## Options

Verdicts are reasoning.

| Option | Verdict |
| --- | --- |
| The rejoining node admits no relocation | Needed at first, but new blocks still fill it, and a removed node's groups get nothing |
| Each node estimates its share from the map and the mean group | No messages, but the sum of 110 small groups varies by 7% |
| The remaining members keep the space themselves | Exact and immediate, but at 85% of six nodes they would refuse new blocks beside an empty node |
| They claim it from eligible receivers | Exact, but a claim on all 600 nodes from each of 32 partners every second, or a few receivers that look full |
| **They report it, and the controllers assign it** (R18) | Chosen. Two fields in the heartbeat |

The copies go to the member's own node as far as they fit, unless it is gone. The rest is divided among the eligible nodes
in proportion to their free space. Each adds one mean group, because a group cannot be divided.

An assignment takes up to three heartbeats, in which a small cluster can fill. So a member keeps the growth of its share
itself for that long, a lower assignment applies only after that long, and a rejoining node admits no relocation before.
A node also keeps a slot for each payload that it has missed.

## What failed

| Fault | Fix |
| --- | --- |
| Keeping all growth refused a fast writer at 64% full, although the absent node had room for it | Growth counts only beyond what that node can hold |
| A member that suspected its other partner reported both halves, and 790 slots were kept for 500 | Only the map decides who reports |

With seven nodes of 192 MiB, one wiped and 16 writers, all 512 groups had three members again, and all nodes were 96.5% full.

In the first three seconds after a removal, the node still counts as one that may return. A cluster that fills in that time
can lack the space. For the grace period, see [this bug](bugs/no-space-for-missing-copies.md).

## A full node's last resort

A node that refuses writes may take a receiver above high water if it has no other. R13 permits that, since the receiver stays
less full than the source. But this goal had the same priority as the preferred one, and the planner shuffles equal goals.
It now comes last, and not at all while a receiver below high water is only busy.
