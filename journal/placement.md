# Initial placement of the groups

## Problem

Place up to 65,536 groups on 1,000 nodes so that each node's share follows its quota, members are in
distinct racks (or hosts), and a node has about 32 partners. Balance matters most: required copies can take
94% of the disks and new blocks are refused at 97%, so a node with 3% too many groups is full.

## Options

| Option | Balance | Partners | Evidence |
| --- | --- | --- | --- |
| Weighted hash per group | 197 groups per node with a standard deviation of 14 (7%) | About 330 | Reasoning |
| Greedy: give a batch to the three emptiest compatible nodes | Within one batch | Set by the batch size | Reasoning: the last batches can be left with nodes of one rack only, which needs a repair pass |
| Cut a list of memberships into three rows (chosen) | Within one group | 2 to 4 per round | Measured below |

List each node once per group that it should get, with the nodes of a domain adjacent. Cut the list into
three rows of `group_count` entries and take the columns. A domain that is no longer than a row cannot
appear twice in a column. A domain with more than a third of the quota is capped at one row, which is all
that it can ever hold. There is no search, so the algorithm cannot fail.

One cut gives a node only two to four partners, which would make its repair slow. The columns are therefore
dealt into nine rounds, and each round sorts its entries by a different hash of rack, host and node.

Measured with 65,536 groups, 25 racks and equal quotas:

| Nodes | Groups per node | Partners: minimum, mean, maximum |
| --- | --- | --- |
| 600 | 327 or 328 | 25, 31.0, 36 |
| 1,000 | 196 or 197 | 31, 35.3, 36 |

The running time was not measured by itself; the work is nine sorts of 22,000 entries.

## Wrong drafts (found by reasoning)

- Dealing list position `p` to round `p mod 9` works only if nine divides the group count. Otherwise a
  round's length is not a multiple of three. Dealing by column, `(p mod group_count) mod 9`, always works.
- Rounding each node's share separately can put a rack over one row. Rounding the running sum keeps every
  run of adjacent nodes within one of its share.

The log stores the placement and not its seed, so a new version of the algorithm cannot make two
controllers disagree. Equal group counts do not give equal fill on small nodes, because stripes hash
unevenly to groups; relocation corrects that.
