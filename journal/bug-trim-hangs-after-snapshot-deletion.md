# A trim hangs after a snapshot deletion

Found by an independent model-run test of 1c94b33. Open; no fix was attempted, and the cause comes from reading the code.

## Symptom

A snapshot was taken during a large trim with a full record table, a node was killed, and the snapshot was deleted. The trim had no reply
after 70 s, and ended when the node returned.

## Cause

`discard_listed_stripes` retries without a limit, and the absent node's row grant is spent.

## Test

`tests/bugs/pressure/trim_hangs_after_snapshot_deletion.py`, an expected failure.
