# A reader fences its own gateway's writer

Found by an independent model-run test. Fixed.

## Symptom

A reader stayed connected while its volume was renamed and attached to the same gateway. Without controllers, its next read made the guest's writes fail with `EIO`.

## Cause

The two names were on different workers. The reader took the other worker's session for an ended process of its gateway, and had a node fence it (R5).

## Fix

The workers of a process share the set of their sessions, and none of those is a predecessor.

## Test

`tests/bugs/migration/reader_of_former_name_fences_own_gateway.py`.

## Cost

None.
