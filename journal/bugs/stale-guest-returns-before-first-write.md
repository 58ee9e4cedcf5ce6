# A stale guest returns before its replacement's first write

Found by an independent model-run test of the clients. 0.2.0 has it too. Open.

## Symptom

A writer's gateway is paused. The replacement opens the volume and reads. The gateway resumes, the old guest writes, and the replacement gets `EPERM`.

## Cause

A reader fences a silent holder, but only an attachment displaces it.

## State

Until it writes, the replacement sends the same requests as a backup. Displacing the holder for a reader would stop a running guest after each
pause of 4 s, which `refuses_other_gateway_while_fenced_writer_has_volume_open` forbids. No write is lost: the old guest's attachment
[displaces the replacement](unwritten-guest-survives-failover.md).

## Test

`tests/bugs/clients/stale_guest_returns_before_first_write.py`, an expected failure.

## Review

An independent model-run review could not refute this: an NBD client does not declare that it will write, so the replacement and a backup send the same requests.
Only the operator can distinguish them, by a forced detach before the replacement starts.
