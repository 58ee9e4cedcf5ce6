# Write error at start hangs node

Found by an independent model-run test of 965defd.

## Symptom

A write error during the start leaves the node hung.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/write_error_at_start_hangs_node.py`.
