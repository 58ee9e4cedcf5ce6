# Transient read error loses block

Found by an independent model-run test of 965defd.

## Symptom

One transient read error disables the last intact copy for good, or returns older data.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/transient_read_error_loses_block.py`, `tests/bugs/disks/transient_read_error_loses_block.py --crash`.
