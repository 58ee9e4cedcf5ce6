# Truncated data file is not repaired

Found by an independent model-run test of 965defd.

## Symptom

A truncated `store.data` goes unnoticed, and its lost copies count as present.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/truncated_data_file_is_not_repaired.py`.
