# An unforced removal counts an unconfirmed member

Found by an independent model-run test of the operator's tools.

## Symptom and cause

On three hosts, node-0 and node-1 acknowledged writes while node-2 was down. Then node-0 stopped, and node-1 returned from an earlier image.
`node remove node-0` succeeded without `--force`, and revoked the only node with those writes. The restored member's copies equalled node-2's, so each block seemed to have two current copies.

## Fix

A member counts only once it votes (R9). The check before the removal ignores the copies of unconfirmed nodes, as `fsck` does, and its error names them.
If such a node only rebooted, `node confirm` lets the removal proceed.

The first version asked the nodes once, and then counted every node that listed its copies. Another independent test started the restored member during the check.
A node now counts only if it has reported that it votes both before and after the listing. One that still checks for a rollback reports no unconfirmed group, and does not count either.

## Test

`admin::counts_no_copy_of_rebooted_member_until_it_is_confirmed` and `admin::refuses_removal_if_member_reboots_during_check` in the simulator.
