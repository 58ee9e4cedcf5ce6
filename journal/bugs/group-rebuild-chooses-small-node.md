# Group rebuild chooses a small node

Found by independent model-run tests of the recovery procedures.

## Symptom and cause

Two lost members return with smaller disks. `group rebuild --yes` always chose a lost member's own node, so every repetition
failed for lack of space although large empty nodes were up.

## Fix

If a node fails to collect the copies, the command aborts that change and takes the next candidate. Reported space
would not decide it: the size of a lost group is unknown until its copies are listed.

Cost: up to nine failed collections per group.

## Test

`tests/bugs/recovery/group_rebuild_chooses_small_node.py`. `group_rebuild_chooses_small_spare.py` showed that excluding only the members' own nodes was not enough.
