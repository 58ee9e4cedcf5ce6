# Nodes of 320 MiB fill only 91.5% of their quotas

Found by the [deadline benchmark](../../docs/scale.md#render-deadline) with 608 nodes and 3,130 volumes. The target is 92%.

## Cause

All nodes had reached their write limit, but metadata took 18 MiB of each. The map of 65,536 groups and the catalog, 2.1 MB together, came close to the two snapshot areas of 2 MiB.
The node therefore added two files of 3.3 MiB, and the areas remained unused.

## Fix

A new store's areas have 56 bytes per group, as far as each takes a 90th of the quota. With the default group count, that holds about 5,000 volumes from 320 MiB on.
Existing stores keep their areas, and nodes from 16 GiB on are unaffected. Reusing the areas of a store that has outgrown them would change the format.
The benchmark then filled 92.6%.

## Cost

With the default group count and few volumes, a node of 320 MiB to 16 GiB has up to 3 MiB less capacity.

## Test

`admits_new_blocks_for_92_percent_of_small_quota_beside_default_map_and_3000_volumes` in the store.
