# The authority keeps an old history

Found by an independent model-run test of 4b6a304. 965defd has it too.

## Symptom and cause

The controllers and nodes were erased while the authority kept running. A token that was revoked in the new cluster still enrolled,
because a cached state with volumes merges nothing from another history.

## Fix

If the leader has another history, the authority fetches that state for each request, and checks the revocations and running nodes of both.
Following the leader would forget the revocations when controllers lose their disks, and refusing would block the nodes that their
rebuild needs. Cost: one more call for each certificate.

## Test

`tests/bugs/access/authority_keeps_old_history.py` failed before the fix and passed 3 of 3 runs.
