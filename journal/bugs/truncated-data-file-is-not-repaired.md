# Truncated data file is not repaired

Found by an independent model-run test of 965defd.

## Symptom

A node with a truncated `store.data` started with health `ok`, and its lost copies counted as present.

## Cause

Recovery extended the file without looking at the slots beyond its end.

## Fix

It flags those copies as damaged before the node serves, which queues their repair. After a crash between the extension and the
flags, only reads, `fsck` and the scrub find them.

## Test

`restore::flags_copies_beyond_end_of_truncated_data_file` in `crates/qblock-store/tests/store/`; `tests/bugs/disks/truncated_data_file_is_not_repaired.py`.

## Cost

None.
