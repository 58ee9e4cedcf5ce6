# Requests that wait for a silent member

## Problem

On separate machines, single writes took seconds after the loss of a machine, although two members of their groups answered.

## Search

`experiments/silent-member-search.patch` runs skewed reads, writes and discards from three clients on six simulated nodes. It pauses one node after 400 ms, and reports the slowest request.
The seed varies the network's latency, the nodes' capacity and the version cache. In 150 runs, no request took over 390 ms, and most of that was block locks.
Stalls appeared only once a second node also ran for just a third of the time, as under steal time.

| Nodes | Runs | Over 900 ms | Cause |
| --- | --- | --- | --- |
| With free space | About 500 | 1, of 5 s | A read's certificate |
| The same after the fix | 763 | 1, of 2 s | Not traced. The duration is that for which new blocks await a full member |
| Nearly full | About 250 | Over 60, of 2 to 25 s | In the four that were traced, one member was silent and another had no slot |

The last row needs space, and no rule of waiting can shorten it: two members must store the block.

## A read's certificate

A and B answer a read while C is late. The replies need a [certificate](certificates.md), and B falls silent before it has stored the positions. The read then waited for the call timeout, although C had answered meanwhile.
A write that reads its base waited with it, and held its block's lock. A write's own round does not have this fault, because it takes the third vote whenever that arrives.

**Rule.** Once a voter has stored no position for 100 ms, the reader also reads the block again, avoiding that voter, and returns whichever ends first.

| Rejected by argument | Why |
| --- | --- |
| Abandon the attempt and start again | On slow disks every certificate is late, so no attempt would end |
| Repeat any late step of a read in this way | Two resolutions of one reader would preempt each other |

The tests are in `certificates/silent_voter.rs`. The stalls on separate machines were not traced, so it is unknown how many had either cause.
