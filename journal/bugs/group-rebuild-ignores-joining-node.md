# Group rebuild ignores a joining node's copies

Found by an independent model-run test of the operator's tools. 965defd has it too.

## Symptom

A member is down and misses new blocks. While another node copies them to replace it, the other two members lose their disks.
`group rebuild` kept 1 of the 32 MiB on the joining node. Erasing the outdated member's disk too gave the better result.

## Cause

Beside an intact member, a key that no member listed counted as discarded and purged, although that member can have missed it.

## Fix

A node records in its journal each group that it copies without becoming a member, with the group epoch. A purge raises that epoch
by one without a change, so the record ends at any epoch other than the two of the next change. While it lasts, the node's entries count
like a member's.

Rejected: taking every surplus copy would undo acknowledged discards beside a current member, because former members keep their copies
until they need the space. A record of the highest purged version would have to move with each group.

Limits: a node that misses an epoch ends its record, so such keys give zeros as before. One that is down during a purge can supply a discarded block.
Both are in the ranges that the command lists. Copies from an earlier membership are [checked first](group-rebuild-trusts-unfinished-join.md).

The script passed 3 of 3 runs. Cost: two journal items of about 6 bytes for each moved group.

## Test

`tests/bugs/recovery/group_rebuild_ignores_joining_node.py`.
