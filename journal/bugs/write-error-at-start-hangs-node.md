# Write error at start hangs node

Found by an independent model-run test of 965defd.

## Symptom

After a failed write of its boot record, a node neither exited nor served.

## Cause

A wait for the log never returns after a failure, and relied on `Node::run` to report it, which had not started.

## Fix

`Node::open`, `run` and `flush` all end on a failure of the store or of the journal's writer, through one function.

## Test

`tests/bugs/disks/write_error_at_start_hangs_node.py`; `ends_start_with_error_after_failure_at_any_disk_operation` in `crates/qblock-node/tests/requests/`.

## Cost

None.
