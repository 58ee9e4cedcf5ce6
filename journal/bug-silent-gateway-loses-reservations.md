# Silent gateway loses its reservations

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

A gateway was cut off for 10 s with a write of 4 MiB, while another volume took the last space. Half of the write was applied, and it got `EIO`.

## Cause

Nodes take back credits after 2 s and staged blocks after 10 s, but a gateway that has sent an accept can no longer refuse the write. Its retry had only the recovery reserve.

## Fix

For 65 s, a node keeps the slots that it has taken from a silent client from new blocks and relocations, as far as they exceed the reserve for admitted writes.
A connection that ends before any reservation is overdue, as at a process's exit, leaves none.

The first version reported them as held by other writes. The other volume then waited 60 s for its `ENOSPC`; it now waits 20 s.

## What remains

A partition of over 65 s ends the write for lack of a quorum. But a gateway that is paused for that long continues afterwards, and can find the space gone. That needs more new
blocks in flight on a node than its reserve, about 2% of its quota or 2 MiB. We had argued that keeping the slots longer would leak them at every crash. An independent
model-run review refuted that: a node could keep them until the gateway's attach epochs are fenced. That was not built.

## Test

`tests/bugs/history/partitioned_gateway_write_half_applied.py`, and `partial_writes::completes_admitted_write_after_*`, one of which is the expected failure for what remains.

## Cost

On a nearly full node below about 1.6 GiB, a silent gateway's credits can cause `ENOSPC` for 65 s.
