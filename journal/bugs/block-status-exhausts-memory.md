# Block status exhausts memory

Found by an independent model-run test of the connectors; 965defd has the same cause.

## Symptom

With 8,192 block status requests in flight, a gateway grew to 5 GiB, stalled another volume for up to 27 s, and lost that volume's attachment.

## Cause

Each request reads up to 1,024 records, and no limit applied to them.

## Fix

Each client runs eight at a time. The same load then peaked at 130 MiB. One that takes over 2 s stops counting, so that a group without a majority does not block the others.
We did not use the volume's limit on started reads, which two such requests would have held for 60 s.

## Test

`allocation::limits_record_reads_in_flight_for_concurrent_block_status_requests`. The original script takes over 100 s, and is not in CI.

## Cost

The volumes of one gateway thread share the queue. Requests for unavailable groups leave it at four per second.
