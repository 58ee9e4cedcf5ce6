# Revocation lost by rebuild

Found by an independent model-run test of 965defd.

## Symptom

Empty controllers confirm a revocation, and the rebuild discards it.

## Cause

Controllers accept revocations and settings before the groups are placed, and a rebuild replaced their whole state.

## Fix

A rebuild keeps the controllers' revocations, and the settings that were changed on empty controllers. The leader also removes
a revoked controller, which empty controllers can have admitted. A setting that was set to its default value cannot be told from
an unchanged one, and takes the nodes' value.

## Cost

None.

## Test

`tests/bugs/access/revocation_lost_by_rebuild.py` and `rebuilds_history_with_volumes_although_second_one_has_higher_revision`.
