# A stopped full node admits new blocks

Found by an independent model-run test of the core; 965defd has the same cause. Open; no fix was built.

## Symptom

The smallest of three nodes was full. During its restart, 70 MiB of new blocks were accepted, and 1,102 blocks kept two copies.

## Cause

Only its row grants limit the new blocks of a node that is down, and they follow its free rows, of which a full node has about one per slot.
The controllers keep space for the excess only on nodes that can replace it.

## Options (reasoning)

| Option | Obstacle |
| --- | --- |
| Lower the grants to the free slots | Discards of shared blocks need rows and no slots |
| Send the free slots with each grant | Needs a second account per partner, with its own renewal and refunds |
| The controllers have the partners refuse new blocks | A heartbeat late, and also for groups without that node |

## Test

`space::refuses_new_blocks_while_full_member_without_replacement_is_down`, an expected failure.
