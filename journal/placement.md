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

## Partners that held nothing

The partner counts above misled us. With 600 nodes a row has exactly 200 nodes, so the three rows line up.
Counting the replica sets gave 1,800 of 31 to 37 groups and 2,463 of 1 to 5, which came from rounding. A
node had the exposure of 31 partners, but 18 of them would have sent nearly all its copies after its loss.

| Option | Busiest partner's share of a lost node | Cost |
| --- | --- | --- |
| Rows as cut | 1/18 | |
| Twice the rounds (reasoning) | 1/36 | About 60 partners: twice the chance that two failures share a group |
| Rotate each row by a third of a node (chosen, `24c4088`) | About 1/27, and down to 1/36 as receivers prefer the less busy survivor | About 35 partners instead of 31 |

There are now 5,411 sets, of 12 groups on average and 20 at most. A rotation can break the rule for domains
when one is nearly a row long, so a round checks its columns and otherwise stays as cut. The first version
rotated later rows further. A rack that continues in the next row then met itself at the seam, every round
fell back silently, and only the test of the set sizes noticed.

## Wrong drafts (found by reasoning)

- Dealing list position `p` to round `p mod 9` works only if nine divides the group count. Otherwise a
  round's length is not a multiple of three. Dealing by column, `(p mod group_count) mod 9`, always works.
- Rounding each node's share separately can put a rack over one row. Rounding the running sum keeps every
  run of adjacent nodes within one of its share.

The log stores the placement and not its seed, so a new version of the algorithm cannot make two
controllers disagree. Equal group counts do not give equal fill on small nodes, because stripes hash
unevenly to groups; relocation corrects that.
