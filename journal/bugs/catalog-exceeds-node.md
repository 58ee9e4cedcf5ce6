# Catalog exceeds node

Found by an independent model-run test of 965defd.

## Symptom

After a leader change, the catalog outgrew a small node that was down, which then exited at every start.

## Cause

The limit came from each node's last report, which a new leader lacks. A missing report meant no limit.

## Fix

Without a report the limit is an eighth of the node's quota, and at most 64 MiB. A node stores a snapshot of twice that, and waits
if its filesystem has no space for it.

## Test

`catalog::limits_state_by_quota_of_member_that_has_not_reported` in `qblock-controller`; `tests/bugs/transport/catalog_exceeds_node.py`.

## Cost

None.
