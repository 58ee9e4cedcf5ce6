# Latency report overflows

Found by the handler fuzzer, after a new message had changed its samples.

## Symptom

A gateway report with huge bucket counts overflowed a sum in the leader, which panics in a build with overflow checks.

## Cause and fix

The counts were added without saturation. They now saturate, and the quantile sums them as floating point numbers.

The same run exceeded the fuzzer's heap limit. The first guess was an allocation sized by a request. A heap profile showed a
node that preallocated its files on the unbounded in-memory disk, after a mutated heartbeat had raised its quota. That is
correct behavior, so the disk now has a capacity.

## Cost

None.

## Test

`handlers::answers_mutated_requests_without_panic_or_unbounded_allocation`; the seed depends on the list of messages.
